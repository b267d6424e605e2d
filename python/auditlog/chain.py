"""The configuration chain, which leads from the trusted genesis to the keys of each epoch."""

import threading
from collections.abc import Mapping
from os import PathLike
from pathlib import Path

from .configuration import SIGNATURE_LENGTH, Configuration, Member
from .encoding import MAX_U32, Decoder, JsonValue, VerificationError, check_range, compute_hash, encode_base64, require

_DELTA_MARKER = 0x7FFFFFFF


class UnknownEpochError(VerificationError):
    """The input cannot be checked, because the chain ends before its epoch."""


def compute_key_id(key_name: str, member: Member) -> bytes:
    return compute_hash(key_name.encode() + b"\n\x01" + member.signing_key)[:4]


def decode_signatures(decoder: Decoder) -> dict[int, bytes]:
    return {member: decoder.read_raw(SIGNATURE_LENGTH) for member in sorted(decoder.read_member_set())}


class ConfigurationChain:
    """Genesis and its verified successors. It only grows, and is thread-safe."""

    def __init__(self, genesis_json: bytes | str) -> None:
        document = JsonValue.parse(genesis_json).check_version()
        genesis = Configuration.from_json(document["configuration"])
        check_range("the epoch of genesis", genesis.epoch, 0, 0)
        require(not genesis.retired, "genesis has a retired member")
        self._configurations = [genesis]
        self._lock = threading.Lock()
        stated_shards = [(shard["origin"].value, shard["verifier_keys"].value) for shard in document["shards"].list_elements()]
        expected_shards = [(self.format_origin(shard), self._format_verifier_keys(shard)) for shard in range(genesis.shard_count)]
        require(stated_shards == expected_shards, "shards of genesis does not follow from its configuration")

    @staticmethod
    def load(genesis_file: str | PathLike[str]) -> "ConfigurationChain":
        """Reads `genesis_file`, and the configurations.json beside it if there is one."""
        chain = ConfigurationChain(Path(genesis_file).read_bytes())
        successors_file = Path(genesis_file).with_name("configurations.json")
        if successors_file.exists():
            chain.extend_from_json(successors_file.read_bytes())
        return chain

    @property
    def genesis(self) -> Configuration:
        return self._configurations[0]

    @property
    def newest(self) -> Configuration:
        return self._configurations[-1]

    def get_configuration(self, epoch: int) -> Configuration:
        if epoch > self.newest.epoch:
            raise UnknownEpochError(
                f"cannot check epoch {epoch}: the chain ends at epoch {self.newest.epoch}; it needs a newer configurations.json"
            )
        return self._configurations[epoch]

    def format_origin(self, shard: int) -> str:
        return f"auditlog/{self.genesis.hash.hex()}/{shard}"

    def extend_from_json(self, configurations_json: bytes | str) -> None:
        """Verifies and adds the epochs of a configurations.json, which may come from an untrusted source."""
        successors = JsonValue.parse(configurations_json).check_version()["configurations"]
        if isinstance(successors.value, str):
            self.extend_from_successors(successors.to_bytes())
            return
        for successor in successors.list_elements():
            elements = successor["signatures"].list_elements()
            signatures = {item["member"].to_int(MAX_U32): item["signature"].to_bytes(SIGNATURE_LENGTH) for item in elements}
            require(len(signatures) == len(elements), "a member signed a configuration twice")
            self._add_successor(Configuration.from_json(successor["configuration"]), signatures)

    def extend_from_successors(self, successors: bytes) -> None:
        """Like `extend_from_json`, for the binary structure Successors."""
        decoder = Decoder(successors)
        count = decoder.read_u32()
        if count == _DELTA_MARKER:
            count = decoder.read_u32()
            deltas = Decoder(decoder.read_bytes())
            for epoch in range(count):
                self._add_successor(self._configurations[epoch].decode_successor(deltas), decode_signatures(deltas))
            deltas.check_end()
        else:
            for _ in range(count):
                self._add_successor(Configuration.decode(decoder), decode_signatures(decoder))
        decoder.check_end()

    def _add_successor(self, successor: Configuration, signatures: Mapping[int, bytes]) -> None:
        with self._lock:
            if successor.epoch <= self.newest.epoch:
                known = self._configurations[successor.epoch]
                require(successor.hash == known.hash, f"the chain has another configuration of epoch {successor.epoch}")
                return
            self.newest.check_successor(successor)
            self.newest.verify_quorum(successor.message, signatures, lambda member: member.admin_key)
            self._configurations.append(successor)

    def _format_verifier_keys(self, shard: int) -> list[str]:
        keys = []
        for member in self.genesis.members:
            key_name = f"{member.name}/{shard}"
            encoded_key = encode_base64(b"\x01" + member.signing_key)
            keys.append(f"{key_name}+{compute_key_id(key_name, member).hex()}+{encoded_key}")
        return keys
