"""Receipts, each of which proves that one leaf is at one index of a shard."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import permutations
from os import PathLike

from .chain import ConfigurationChain
from .checkpoint import Checkpoint, extend_chain, verify_checkpoint
from .encoding import (
    HASH_LENGTH,
    MAX_MEMBER_COUNT,
    MAX_U16,
    MAX_U64,
    Decoder,
    JsonValue,
    VerificationError,
    check_range,
    compute_hash,
    decode_base64,
    decode_text,
    require,
)

MAX_KEY_LENGTH = 256
_TLOG_PROOF_HEADER = "c2sp.org/tlog-proof@v1\n"
_TLOG_PROOF = re.compile(r"extra (\S+)\nindex (0|[1-9][0-9]{0,18})\n((?:\S+\n)*)\n(.*)", re.DOTALL)


@dataclass(frozen=True)
class Receipt:
    """A verified receipt. For a sealed entry, `entry_hash` is that of the sealed bytes, and `stored_key` is a tag."""

    checkpoint: Checkpoint
    index: int
    leaf_hash: bytes
    member: int
    entry_hash: bytes
    stored_key: bytes

    @property
    def shard(self) -> int:
        return self.checkpoint.shard


def _verify_inclusion(leaf_hash: bytes, index: int, proof: list[bytes], checkpoint: Checkpoint) -> None:
    """Follows RFC 9162, section 2.1.3.2."""
    node_index = check_range("index", index, 0, checkpoint.tree_size - 1)
    last_index = checkpoint.tree_size - 1
    node_hash = leaf_hash
    for sibling in proof:
        require(last_index > 0, "the inclusion proof is too long")
        if node_index % 2 == 1 or node_index == last_index:
            node_hash = compute_hash(b"\x01" + sibling + node_hash)
            while node_index % 2 == 0:
                node_index, last_index = node_index // 2, last_index // 2
        else:
            node_hash = compute_hash(b"\x01" + node_hash + sibling)
        node_index, last_index = node_index // 2, last_index // 2
    require(last_index == 0 and node_hash == checkpoint.tree_root, f"the proof of index {index} does not lead to the tree's root")


class _ForkDetector:
    """Compares the receipts of one file with each other."""

    def __init__(self) -> None:
        self._hashes: dict[tuple[int, str, int], bytes] = {}
        self._checkpoints: dict[int, dict[int, list[Checkpoint]]] = {}

    def add_receipt(self, receipt: Receipt) -> None:
        checkpoint = receipt.checkpoint
        for description, position, value in (
            ("leaf at index", receipt.index, receipt.leaf_hash),
            ("root of size", checkpoint.tree_size, checkpoint.tree_root),
            ("header at height", checkpoint.height, checkpoint.header_hash),
        ):
            if self._hashes.setdefault((receipt.shard, description, position), value) != value:
                raise VerificationError(f"shard {receipt.shard} has forked: another receipt has another {description} {position}")
        of_epoch = self._checkpoints.setdefault(receipt.shard, {}).setdefault(checkpoint.epoch, [])
        if not of_epoch or of_epoch[-1] != checkpoint:
            of_epoch.append(checkpoint)

    def check_epoch_order(self) -> None:
        for shard, by_epoch in self._checkpoints.items():
            for (epoch, earlier), (later_epoch, later) in permutations(by_epoch.items(), 2):
                require(
                    epoch > later_epoch
                    or (
                        max(item.height for item in earlier) < min(item.height for item in later)
                        and max(item.tree_size for item in earlier) <= min(item.tree_size for item in later)
                    ),
                    f"the keys of epoch {epoch} certified a part of shard {shard} that belongs to epoch {later_epoch}",
                )


class ReceiptVerifier:
    """Verifies receipts offline. Nearby receipts share a checkpoint, whose signatures it checks once. Thread-safe."""

    def __init__(self, chain: ConfigurationChain) -> None:
        self.chain = chain
        self._verify_checkpoint = lru_cache(maxsize=256)(partial(verify_checkpoint, chain=chain))

    def verify_receipt(self, receipt_json: bytes | str | JsonValue) -> Receipt:
        value = receipt_json if isinstance(receipt_json, JsonValue) else JsonValue.parse(receipt_json)
        receipt = self._verify_fields(
            value["index"].to_int(MAX_U64),
            value["leaf"].to_bytes(),
            [node.to_bytes(HASH_LENGTH) for node in value["proof"].list_elements()],
            value["checkpoint"].to_string(),
        )
        check_range("the shard of the receipt", value["shard"].to_int(MAX_U16), receipt.shard, receipt.shard)
        return receipt

    def verify_file(self, path: str | PathLike[str]) -> int:
        """Verifies a .tlog-proof, or receipts in JSON Lines and their agreement with each other. Returns their count."""
        forks = _ForkDetector()
        receipt_count = 0
        for receipt in self._read_receipts(path):
            self._verify_stored(receipt)
            forks.add_receipt(receipt)
            receipt_count += 1
        require(receipt_count > 0, f"{path} has no receipt")
        forks.check_epoch_order()
        return receipt_count

    def _read_receipts(self, path: str | PathLike[str]) -> Iterator[Receipt]:
        # Text mode turns CRLF and CR into LF. Latin-1 leaves the decoding to each line, so that an error can name it.
        with open(path, encoding="latin-1") as file:
            is_first = True
            for line_number, raw_line in enumerate(file, 1):
                line = raw_line.removeprefix("\xef\xbb\xbf")
                content = line.strip(" \t\n")
                try:
                    if line_number == 1 and line == _TLOG_PROOF_HEADER:
                        yield self._verify_tlog_proof(decode_text(file.read().encode("latin-1")))
                    elif content:
                        require(not (is_first and content[0] == "["), "found a JSON array; expected one object on each line")
                        if is_first and content[-1] != "}":
                            content = line + file.read()
                        is_first = False
                        yield self.verify_receipt(content.encode("latin-1"))
                except VerificationError as error:
                    raise type(error)(f"{path}, line {line_number}: {error}") from error

    def _verify_tlog_proof(self, text: str) -> Receipt:
        match = _TLOG_PROOF.fullmatch(text)
        if match is None:
            raise VerificationError("expected the lines extra and index, the proof, an empty line and a signed note")
        extend_chain(match[4], self.chain)
        proof = [decode_base64(line, HASH_LENGTH) for line in match[3].split()]
        return self._verify_fields(int(match[2]), decode_base64(match[1]), proof, match[4])

    def _verify_fields(self, index: int, leaf: bytes, proof: list[bytes], note: str) -> Receipt:
        decoder = Decoder(leaf)
        check_range("the leaf's version", decoder.read_u8(), 1, 1)
        member = check_range("the leaf's member", decoder.read_u16(), 0, MAX_MEMBER_COUNT - 1)
        _client, _stream, _sequence = decoder.read_u32(), decoder.read_u16(), decoder.read_u64()
        _previous_leaf_hash, entry_hash = decoder.read_raw(HASH_LENGTH), decoder.read_raw(HASH_LENGTH)
        stored_key = decoder.read_raw(check_range("the leaf's key length", decoder.read_u16(), 0, MAX_KEY_LENGTH))
        decoder.check_end()
        receipt = Receipt(self._verify_checkpoint(note), index, compute_hash(b"\x00" + leaf), member, entry_hash, stored_key)
        _verify_inclusion(receipt.leaf_hash, index, proof, receipt.checkpoint)
        self._verify_retained(receipt)
        return receipt

    def _verify_stored(self, receipt: Receipt) -> None:
        """Applies the lost spans of the shard's last recovery point. A disclosure is exempt, since it carries its entry."""
        lost_spans: tuple[bytes, ...] = ()
        for epoch in range(self.chain.newest.epoch + 1):
            extension = self.chain.get_configuration(epoch).extension
            for point in extension.recovery_points if extension else ():
                lost_spans = point.lost_spans if point.shard == receipt.shard else lost_spans
        require(
            not any(int.from_bytes(span[16:24]) <= receipt.index < int.from_bytes(span[24:]) for span in lost_spans),
            f"index {receipt.index} of shard {receipt.shard} is in a range that a disaster recovery could not rebuild",
        )

    def _verify_retained(self, receipt: Receipt) -> None:
        for epoch in range(receipt.checkpoint.epoch + 1, self.chain.newest.epoch + 1):
            extension = self.chain.get_configuration(epoch).extension
            for point in extension.recovery_points if extension else ():
                require(
                    point.shard != receipt.shard
                    or receipt.index < point.certified_size
                    or receipt.checkpoint.tree_root in point.tree_roots,
                    f"the receipt is proof of a loss: index {receipt.index} is beyond the recovery point of epoch {epoch}",
                )
