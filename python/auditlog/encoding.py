"""The binary, base64 and JSON encodings of docs/formats.md. Each value has one encoding, and any other is rejected."""

import base64
import hashlib
import json
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

T = TypeVar("T")

HASH_LENGTH = 32
MAX_U16 = 2**16 - 1
MAX_U32 = 2**31 - 1
MAX_U64 = 2**62 - 1
MAX_MEMBER_COUNT = 100


class VerificationError(Exception):
    """The input is malformed, or does not prove what it states."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def check_range(name: str, value: int, minimum: int, maximum: int) -> int:
    if not minimum <= value <= maximum:
        raise VerificationError(f"{name} is {value}; expected {minimum} to {maximum}")
    return value


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def decode_base64(text: str, length: int | None = None) -> bytes:
    try:
        data = base64.b64decode(text, validate=True)
    except ValueError as error:
        raise VerificationError(f"invalid base64: {error}") from error
    require(encode_base64(data) == text, "the base64 text is not canonical")
    if length is not None:
        check_range("the length of a base64 value", len(data), length, length)
    return data


def decode_text(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        raise VerificationError(f"invalid UTF-8: {error}") from error


def encode_bytes(data: bytes) -> bytes:
    return len(data).to_bytes(4) + data


def encode_list(elements: Iterable[bytes]) -> bytes:
    encoded = list(elements)
    return len(encoded).to_bytes(4) + b"".join(encoded)


def encode_member_set(members: frozenset[int]) -> bytes:
    high, low = divmod(sum(1 << member for member in members), 1 << 64)
    return low.to_bytes(8) + high.to_bytes(8)


class Decoder:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def peek_u32(self) -> int:
        return int.from_bytes(self._data[self._offset : self._offset + 4])

    def read_raw(self, length: int) -> bytes:
        check_range("the length of a field", length, 0, len(self._data) - self._offset)
        self._offset += length
        return self._data[self._offset - length : self._offset]

    def read_remainder(self) -> bytes:
        return self.read_raw(len(self._data) - self._offset)

    def read_u8(self) -> int:
        return self.read_raw(1)[0]

    def read_u16(self) -> int:
        return int.from_bytes(self.read_raw(2))

    def read_u32(self) -> int:
        return check_range("a u32", int.from_bytes(self.read_raw(4)), 0, MAX_U32)

    def read_u64(self) -> int:
        return check_range("a u64", int.from_bytes(self.read_raw(8)), 0, MAX_U64)

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_u32())

    def read_string(self) -> str:
        return decode_text(self.read_bytes())

    def read_list(self, read_element: Callable[["Decoder"], T]) -> tuple[T, ...]:
        return tuple(read_element(self) for _ in range(self.read_u32()))

    def read_member_set(self) -> frozenset[int]:
        bits = int.from_bytes(self.read_raw(8)) | int.from_bytes(self.read_raw(8)) << 64
        check_range("the highest member of a set", bits.bit_length() - 1, -1, MAX_MEMBER_COUNT - 1)
        return frozenset(member for member in range(MAX_MEMBER_COUNT) if bits >> member & 1)

    def check_end(self) -> None:
        check_range("the count of trailing bytes", len(self._data) - self._offset, 0, 0)


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    fields = dict(pairs)
    require(len(fields) == len(pairs), "a JSON object repeats a name")
    return fields


def _reject_constant(name: str) -> None:
    raise ValueError(f"{name} is not a JSON value")


class JsonValue:
    """A parsed JSON value, whose accessors raise VerificationError if it has another type."""

    def __init__(self, value: object, name: str) -> None:
        self.value = value
        self._name = name

    @staticmethod
    def parse(text: bytes | str) -> "JsonValue":
        try:
            decoded = text if isinstance(text, str) else decode_text(text)
            value = json.loads(decoded.removeprefix("\ufeff"), object_pairs_hook=_create_object, parse_constant=_reject_constant)
            return JsonValue(value, "the document")
        except (ValueError, RecursionError) as error:
            raise VerificationError(f"invalid JSON: {error}") from error

    def _cast(self, expected_type: type[T]) -> T:
        if type(self.value) is not expected_type:
            raise VerificationError(f"{self._name} has type {type(self.value).__name__}; expected {expected_type.__name__}")
        return self.value

    def __getitem__(self, name: str) -> "JsonValue":
        require(self.has_field(name), f"{self._name} lacks the field {name}")
        return JsonValue(self._cast(dict)[name], name)

    def has_field(self, name: str) -> bool:
        return name in self._cast(dict)

    def list_names(self) -> list[str]:
        return list(self._cast(dict))

    def list_elements(self) -> list["JsonValue"]:
        return [JsonValue(element, f"an element of {self._name}") for element in self._cast(list)]

    def to_int(self, maximum: int) -> int:
        return check_range(self._name, self._cast(int), 0, maximum)

    def to_string(self) -> str:
        return self._cast(str)

    def to_bytes(self, length: int | None = None) -> bytes:
        return decode_base64(self.to_string(), length)

    def check_version(self) -> "JsonValue":
        check_range("version", self["version"].to_int(MAX_U32), 1, 1)
        return self
