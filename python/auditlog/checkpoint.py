"""Certified checkpoints, in the form of C2SP signed notes."""

import re
from dataclasses import dataclass

from .chain import ConfigurationChain, compute_key_id
from .encoding import HASH_LENGTH, MAX_U32, MAX_U64, VerificationError, check_range, decode_base64, encode_base64, require

_NUMBER = "(0|[1-9][0-9]{0,18})"
_TEXT = re.compile(rf"(auditlog/[0-9a-f]{{64}}/{_NUMBER})\n{_NUMBER}\n(\S+)\nblock/v1 {_NUMBER} {_NUMBER} (\S+)\n")
_SIGNATURE_LINE = re.compile(r"\u2014 ([^\s+\x00-\x1f\ud800-\udfff]+) (\S+)")
_CONFIGURATIONS_LINE = re.compile(r"^\u2014 auditlog/configurations (.*)\n", re.MULTILINE)


@dataclass(frozen=True)
class Checkpoint:
    shard: int
    tree_size: int
    tree_root: bytes
    epoch: int
    height: int
    header_hash: bytes

    def format_text(self, chain: ConfigurationChain) -> str:
        """Returns the text that the members sign."""
        return (
            f"{chain.format_origin(self.shard)}\n{self.tree_size}\n{encode_base64(self.tree_root)}\n"
            f"block/v1 {self.epoch} {self.height} {encode_base64(self.header_hash)}\n"
        )


def _parse_signature_lines(block: str) -> list[tuple[str, bytes]]:
    require(block.endswith("\n"), "a signed note does not end in a newline")
    lines = block[:-1].split("\n")
    check_range("the count of signature lines", len(lines), 1, 256)
    parsed_lines = []
    for line in lines:
        match = _SIGNATURE_LINE.fullmatch(line)
        if match is None:
            raise VerificationError("a signature line of a note is malformed")
        value = decode_base64(match[2])
        check_range("the length of a signature line's value", len(value), 5, MAX_U32)
        parsed_lines.append((match[1], value))
    return parsed_lines


def extend_chain(note: str, chain: ConfigurationChain) -> None:
    """Verifies and adds the configurations that `note` carries, if it has any."""
    if match := _CONFIGURATIONS_LINE.search(note):
        chain.extend_from_successors(decode_base64(match[1]))


def remove_configurations(note: str) -> str:
    return _CONFIGURATIONS_LINE.sub(lambda match: "" if match.end() == len(note) else match[0], note)


def verify_checkpoint(note: str, chain: ConfigurationChain) -> Checkpoint:
    """Returns the checkpoint of `note` if a quorum of its epoch signed it."""
    match = _TEXT.match(note)
    if match is None or not note.startswith("\n", match.end()):
        raise VerificationError("the checkpoint is not a signed note of four lines")
    origin, shard, tree_size, tree_root, epoch, height, header_hash = match.groups()
    checkpoint = Checkpoint(
        check_range("shard", int(shard), 0, chain.genesis.shard_count - 1),
        check_range("tree_size", int(tree_size), 0, MAX_U64),
        decode_base64(tree_root, HASH_LENGTH),
        check_range("epoch", int(epoch), 0, MAX_U32),
        check_range("height", int(height), 0, MAX_U64),
        decode_base64(header_hash, HASH_LENGTH),
    )
    expected_origin = chain.format_origin(checkpoint.shard)
    require(origin == expected_origin, f"the checkpoint's origin is {origin}; expected {expected_origin}")
    lines = _parse_signature_lines(note[match.end() + 1 :])
    configuration = chain.get_configuration(checkpoint.epoch)
    numbers_by_key_name = {f"{configuration.members[number].name}/{shard}": number for number in configuration.voters}
    signatures: dict[int, bytes] = {}
    for key_name, value in lines:
        number = numbers_by_key_name.get(key_name)
        if number is not None and value[:4] == compute_key_id(key_name, configuration.members[number]):
            require(number not in signatures, f"member {number} signed the checkpoint twice")
            signatures[number] = value[4:]
    configuration.verify_quorum(match[0].encode(), signatures, lambda member: member.signing_key)
    return checkpoint
