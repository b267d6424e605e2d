"""One epoch's members, with its encodings and the rule of its quorum."""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .encoding import (
    HASH_LENGTH,
    MAX_MEMBER_COUNT,
    MAX_U16,
    MAX_U32,
    MAX_U64,
    Decoder,
    JsonValue,
    VerificationError,
    check_range,
    compute_hash,
    encode_bytes,
    encode_list,
    encode_member_set,
    require,
)

T = TypeVar("T")

SIGNATURE_LENGTH = 64
_KEY_LENGTH = 32
_BLOCK_ID_LENGTH = 52
_LOG_SPAN_LENGTH = 32
_EXTENSION_FLAG = 0x8000
_MAX_REVOKED_CLIENT_COUNT = 65536
_NAME = re.compile(r"[a-z0-9][a-z0-9._-]{0,62}")
_ADDRESS = re.compile(r"(?:[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,4})")
_FIELD_PRIME = 2**255 - 19
_ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
_SMALL_ORDER_YS = (0, 1, _FIELD_PRIME - 1, _ORDER_8_Y, _FIELD_PRIME - _ORDER_8_Y)


def _check_name(name: str) -> None:
    require(_NAME.fullmatch(name), f"a name is {name!r}; expected {_NAME.pattern}")


def _check_distinct(description: str, values: list[T]) -> None:
    require(len(set(values)) == len(values), f"{description} appears twice")


@dataclass(frozen=True)
class Member:
    name: str
    admin_key: bytes
    signing_key: bytes
    tls_authority: bytes
    addresses: tuple[str, ...]

    def __post_init__(self) -> None:
        _check_name(self.name)
        check_range("the length of tls_authority", len(self.tls_authority), 0, 4096)
        for key in (self.admin_key, self.signing_key):
            y = int.from_bytes(key, "little") % 2**255
            require(y < _FIELD_PRIME and y not in _SMALL_ORDER_YS, f"a key of {self.name} is not canonical or has small order")
        for address in self.addresses:
            match = _ADDRESS.fullmatch(address)
            require(match and int(match[1]) <= MAX_U16, f"an address is {address!r}; expected host:port")

    @staticmethod
    def from_json(value: JsonValue) -> "Member":
        return Member(
            value["name"].to_string(),
            value["admin_key"].to_bytes(_KEY_LENGTH),
            value["signing_key"].to_bytes(_KEY_LENGTH),
            value["tls_authority"].to_bytes(),
            tuple(address.to_string() for address in value["addresses"].list_elements()),
        )

    @staticmethod
    def decode(decoder: Decoder) -> "Member":
        return Member(
            decoder.read_string(),
            decoder.read_raw(_KEY_LENGTH),
            decoder.read_raw(_KEY_LENGTH),
            decoder.read_bytes(),
            decoder.read_list(Decoder.read_string),
        )

    def encode(self) -> bytes:
        addresses = encode_list(encode_bytes(address.encode()) for address in self.addresses)
        return encode_bytes(self.name.encode()) + self.admin_key + self.signing_key + encode_bytes(self.tls_authority) + addresses


@dataclass(frozen=True)
class Auditor:
    name: str
    tls_authority: bytes

    def __post_init__(self) -> None:
        _check_name(self.name)
        check_range("the length of tls_authority", len(self.tls_authority), 0, 4096)

    @staticmethod
    def decode(decoder: Decoder) -> "Auditor":
        return Auditor(decoder.read_string(), decoder.read_bytes())

    def encode(self) -> bytes:
        return encode_bytes(self.name.encode()) + encode_bytes(self.tls_authority)


@dataclass(frozen=True)
class RecoveryPoint:
    """Says which receipts of earlier epochs the log of a restarted shard still holds."""

    shard: int
    block_id: bytes
    certified_size: int
    tree_roots: tuple[bytes, ...]
    lost_spans: tuple[bytes, ...]

    @staticmethod
    def from_json(value: JsonValue) -> "RecoveryPoint":
        decoder = Decoder(value.to_bytes())
        point = RecoveryPoint.decode(decoder)
        decoder.check_end()
        return point

    @staticmethod
    def decode(decoder: Decoder) -> "RecoveryPoint":
        shard, block_id, certified_size = decoder.read_u16(), decoder.read_raw(_BLOCK_ID_LENGTH), decoder.read_u64()
        tree_roots = decoder.read_list(lambda root: root.read_raw(HASH_LENGTH))
        check_range("the count of tree roots", len(tree_roots), 1, 1024)
        lost_spans = decoder.read_list(lambda span: span.read_raw(_LOG_SPAN_LENGTH))
        check_range("the count of lost spans", len(lost_spans), 0, 1024)
        return RecoveryPoint(shard, block_id, certified_size, tree_roots, lost_spans)

    def encode(self) -> bytes:
        prefix = self.shard.to_bytes(2) + self.block_id + self.certified_size.to_bytes(8)
        return prefix + encode_list(self.tree_roots) + encode_list(self.lost_spans)


@dataclass(frozen=True)
class Extension:
    retired: frozenset[int]
    settings: tuple[tuple[str, int], ...]
    recovery_points: tuple[RecoveryPoint, ...]

    def __post_init__(self) -> None:
        require(self.retired or self.settings or self.recovery_points, "an extension is empty")
        names = [name for name, _ in self.settings]
        check_range("the count of settings", len(names), 0, 64)
        require(names == sorted(set(names)), "the settings are not in ascending order of distinct names")
        for name in names:
            _check_name(name)

    @staticmethod
    def from_json(value: JsonValue) -> "Extension":
        retired = frozenset(member.to_int(MAX_MEMBER_COUNT - 1) for member in value["retired"].list_elements())
        settings = value["settings"]
        return Extension(
            retired,
            tuple((name, settings[name].to_int(MAX_U64)) for name in sorted(settings.list_names())),
            tuple(RecoveryPoint.from_json(point) for point in value["recovery_points"].list_elements()),
        )

    @staticmethod
    def decode(decoder: Decoder) -> "Extension":
        return Extension(
            decoder.read_member_set(),
            decoder.read_list(lambda setting: (setting.read_string(), setting.read_u64())),
            decoder.read_list(RecoveryPoint.decode),
        )

    def encode(self) -> bytes:
        settings = encode_list(encode_bytes(name.encode()) + value.to_bytes(8) for name, value in self.settings)
        return encode_member_set(self.retired) + settings + encode_list(point.encode() for point in self.recovery_points)


def _decode_client_id(decoder: Decoder) -> tuple[int, int]:
    return decoder.read_u16(), decoder.read_u32()


def _decode_runs(decoder: Decoder, previous: tuple[T, ...], decode_element: Callable[[Decoder], T]) -> tuple[T, ...]:
    elements: list[T] = []
    for _ in range(decoder.read_u32()):
        copy_index = decoder.read_u32()
        end_index = check_range("the end of a run", copy_index + decoder.read_u32(), 0, len(previous))
        elements += previous[copy_index:end_index] + decoder.read_list(decode_element)
        check_range("the length of a list", len(elements), 0, _MAX_REVOKED_CLIENT_COUNT)
    return tuple(elements)


@dataclass(frozen=True)
class Configuration:
    epoch: int
    previous_hash: bytes
    shard_count: int
    members: tuple[Member, ...]
    auditors: tuple[Auditor, ...]
    revoked_clients: tuple[tuple[int, int], ...]
    extension: Extension | None

    def __post_init__(self) -> None:
        check_range("shard_count", self.shard_count, 1, 1024)
        check_range("the count of members", len(self.members), 4, MAX_MEMBER_COUNT)
        check_range("the count of voters", len(self.voters), 4, MAX_MEMBER_COUNT)
        check_range("the count of auditors", len(self.auditors), 0, 100)
        check_range("the count of revoked clients", len(self.revoked_clients), 0, _MAX_REVOKED_CLIENT_COUNT)
        check_range("the length of a configuration", len(self.message), 0, 1 << 20)
        check_range("the highest retired member", max(self.retired, default=0), 0, len(self.members) - 1)
        _check_distinct("a name", [member.name for member in self.members] + [auditor.name for auditor in self.auditors])
        _check_distinct("a key", [key for member in self.members for key in (member.admin_key, member.signing_key)])
        for member in self.members:
            check_range(f"the address count of {member.name}", len(member.addresses), self.shard_count, self.shard_count)

    @staticmethod
    def from_json(value: JsonValue) -> "Configuration":
        return Configuration(
            value["epoch"].to_int(MAX_U32),
            value["previous_hash"].to_bytes(HASH_LENGTH),
            value["shard_count"].to_int(MAX_U16),
            tuple(Member.from_json(member) for member in value["members"].list_elements()),
            tuple(
                Auditor(item["name"].to_string(), item["tls_authority"].to_bytes()) for item in value["auditors"].list_elements()
            ),
            tuple(
                (client["member"].to_int(MAX_U16), client["number"].to_int(MAX_U32))
                for client in value["revoked_clients"].list_elements()
            ),
            Extension.from_json(value["extension"]) if value.has_field("extension") else None,
        )

    @staticmethod
    def decode(decoder: Decoder) -> "Configuration":
        epoch, previous_hash, flagged_shard_count = decoder.read_u32(), decoder.read_raw(HASH_LENGTH), decoder.read_u16()
        return Configuration(
            epoch,
            previous_hash,
            flagged_shard_count & ~_EXTENSION_FLAG,
            decoder.read_list(Member.decode),
            decoder.read_list(Auditor.decode),
            decoder.read_list(_decode_client_id),
            Extension.decode(decoder) if flagged_shard_count & _EXTENSION_FLAG else None,
        )

    def decode_successor(self, decoder: Decoder) -> "Configuration":
        """Reads a Delta up to its signatures."""
        extension = None
        if decoder.peek_u32() == 0:
            decoder.read_u32()
            extension = Extension.decode(decoder)
        return Configuration(
            self.epoch + 1,
            self.hash,
            self.shard_count,
            _decode_runs(decoder, self.members, Member.decode),
            _decode_runs(decoder, self.auditors, Auditor.decode),
            _decode_runs(decoder, self.revoked_clients, _decode_client_id),
            extension,
        )

    @cached_property
    def message(self) -> bytes:
        return (
            b"\x01\x00"
            + self.epoch.to_bytes(4)
            + self.previous_hash
            + (self.shard_count | (_EXTENSION_FLAG if self.extension else 0)).to_bytes(2)
            + encode_list(member.encode() for member in self.members)
            + encode_list(auditor.encode() for auditor in self.auditors)
            + encode_list(member.to_bytes(2) + number.to_bytes(4) for member, number in self.revoked_clients)
            + (self.extension.encode() if self.extension else b"")
        )

    @cached_property
    def hash(self) -> bytes:
        return compute_hash(self.message)

    @property
    def retired(self) -> frozenset[int]:
        return self.extension.retired if self.extension else frozenset()

    @cached_property
    def voters(self) -> frozenset[int]:
        return frozenset(range(len(self.members))) - self.retired

    @property
    def quorum(self) -> int:
        return 2 * len(self.voters) // 3 + 1

    def verify_quorum(self, message: bytes, signatures: Mapping[int, bytes], get_key: Callable[[Member], bytes]) -> None:
        """Checks that `signatures`, by member number, are all valid, all by voters, and at least a quorum."""
        require(len(signatures) >= self.quorum, f"{len(signatures)} members signed; epoch {self.epoch} needs {self.quorum}")
        for number, signature in signatures.items():
            require(number in self.voters, f"member {number} signed, but is no voter of epoch {self.epoch}")
            try:
                Ed25519PublicKey.from_public_bytes(get_key(self.members[number])).verify(signature, message)
            except InvalidSignature as error:
                raise VerificationError(f"the signature of member {number} is invalid") from error

    def check_successor(self, successor: "Configuration") -> None:
        """Checks every rule of the chain except the signatures."""
        check_range("the epoch of a successor", successor.epoch, self.epoch + 1, self.epoch + 1)
        require(successor.previous_hash == self.hash, f"previous_hash of epoch {successor.epoch} is not its predecessor's hash")
        check_range("shard_count", successor.shard_count, self.shard_count, self.shard_count)
        check_range("the count of members", len(successor.members), len(self.members), MAX_MEMBER_COUNT)
        check_range("the count of voters of both epochs", len(self.voters & successor.voters), successor.quorum, MAX_MEMBER_COUNT)
