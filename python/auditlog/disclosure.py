"""Disclosures, which link a receipt to the original bytes of a sealed entry. docs/formats.md gives the layout."""

import hmac
from collections.abc import Iterable
from dataclasses import dataclass, field
from time import gmtime, strftime

import zstandard
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from .chain import ConfigurationChain
from .checkpoint import extend_chain, remove_configurations
from .encoding import Decoder, JsonValue, VerificationError, check_range, compute_hash, decode_text, encode_base64, require
from .header import BlockHeader, verify_headers
from .receipt import MAX_KEY_LENGTH, Receipt, ReceiptVerifier

_SEALED_PREFIX = b"\xa5SEAL"
_TRANSFER_PREFIX = _SEALED_PREFIX + b"\x03"
_KEY_LENGTH = 32
_SALT_LENGTH = 16
_WRAPPED_KEY_LENGTH = 84
_AUTHOR_LENGTH = 16
_MAX_DATA_LENGTH = 256 * 1024
_MAX_CONTENT_LENGTH = 6 + MAX_KEY_LENGTH + _MAX_DATA_LENGTH + _AUTHOR_LENGTH
_DETAIL_FIELDS = ("time", "member_name", "key", "entry", "headers")
_RECEIPT_FIELDS = ("shard", "index", "leaf", "proof", "checkpoint")


@dataclass(frozen=True)
class Disclosure:
    """The proof that `data` is in the log under the routing key `key`. Keep `json` as confidential as `data`."""

    receipt: Receipt
    key: bytes = field(repr=False)
    data: bytes = field(repr=False)
    json: str = field(repr=False)


def _decompress_content(plaintext: bytes) -> bytes:
    decoder = Decoder(plaintext)
    is_compressed = check_range("the compression flag", decoder.read_u8(), 0, 1)
    length = check_range("the content length", decoder.read_u32(), 1, _MAX_CONTENT_LENGTH)
    body = decoder.read_remainder()
    if is_compressed:
        try:
            # The decompressor would allocate whatever size the frame states.
            check_range("the content size of the zstd frame", zstandard.frame_content_size(body), -1, length)
            body = zstandard.ZstdDecompressor().decompress(body, max_output_size=length, allow_extra_data=False)
        except zstandard.ZstdError as error:
            raise VerificationError(f"the sealed content is not a zstd frame: {error}") from error
    check_range("the length of the sealed content", len(body), length, length)
    return body


def _list_authors(chain: ConfigurationChain, receipt: Receipt, epochs: Iterable[int]) -> set[bytes]:
    """Returns the identifier of each occupant of the receipt's member number in `epochs`."""
    authorities = {
        configuration.members[receipt.member].tls_authority
        for configuration in map(chain.get_configuration, epochs)
        if receipt.member in configuration.voters
    }
    return {compute_hash(chain.genesis.hash + receipt.member.to_bytes(2) + item)[:_AUTHOR_LENGTH] for item in authorities}


def _open_entry(stored_entry: bytes, entry_key: bytes, authors: set[bytes]) -> tuple[bytes, bytes]:
    """Returns the routing key and the data of a sealed entry that one of `authors` appended."""
    check_range("the length of entry_key", len(entry_key), _KEY_LENGTH, _KEY_LENGTH)
    is_transfer = stored_entry.startswith(_TRANSFER_PREFIX)
    if is_transfer:
        transfer = Decoder(stored_entry.removeprefix(_TRANSFER_PREFIX))
        transfer_mac, stored_entry = transfer.read_raw(_KEY_LENGTH), transfer.read_remainder()
        transfer_key = HKDFExpand(SHA256(), _KEY_LENGTH, b"auditlog seal v3 transfer key").derive(entry_key)
        require(
            any(hmac.digest(transfer_key, author, "sha256") == transfer_mac for author in authors),
            "the entry was transferred to another member than the one that appended it",
        )
    decoder = Decoder(stored_entry)
    require(decoder.read_raw(len(_SEALED_PREFIX)) == _SEALED_PREFIX, "the transferred entry is not sealed")
    version, known_versions = decoder.read_u8(), (2, 4) if is_transfer else (1, 2, 4)
    require(version in known_versions, f"the seal version is {version}; expected one of {known_versions}")
    decoder.read_raw(check_range("the recipient count", decoder.read_u32(), 0, 16) * _WRAPPED_KEY_LENGTH)
    if version == 4:
        _entry_class, _tag_secret_id = check_range("the entry class", decoder.read_u8(), 0, 4), decoder.read_u32()
    decoder.read_raw(_SALT_LENGTH)
    commitment, ciphertext = decoder.read_raw(_KEY_LENGTH), decoder.read_remainder()
    keys = HKDFExpand(SHA256(), 2 * _KEY_LENGTH, b"auditlog seal v1 cipher key").derive(entry_key)
    require(keys[_KEY_LENGTH:] == commitment, "entry_key is not the key that the sealed entry commits to")
    try:
        plaintext = AESGCM(keys[:_KEY_LENGTH]).decrypt(bytes(12), ciphertext, stored_entry.removesuffix(ciphertext))
    except InvalidTag as error:
        raise VerificationError("the sealed entry fails authentication") from error
    content = Decoder(_decompress_content(plaintext))
    key = content.read_raw(check_range("the key length", content.read_u16(), 0, MAX_KEY_LENGTH))
    data = content.read_raw(check_range("the data length", content.read_u32(), 1, _MAX_DATA_LENGTH))
    if version > 1:
        author = content.read_raw(_AUTHOR_LENGTH)
        require(is_transfer or author in authors, "the entry was sealed by another member than the one that appended it")
    content.check_end()
    return key, data


def _check_receipt_copy(document: JsonValue) -> None:
    """A line of an accounting's proof repeats its receipt at the top level, where the note may lack the configurations."""
    if any(map(document.has_field, _RECEIPT_FIELDS)):
        for name in _RECEIPT_FIELDS:
            actual, expected = document[name].value, document["receipt"][name].value
            is_short_note = name == "checkpoint" and actual == remove_configurations(str(expected))
            require(is_short_note or (type(actual), actual) == (type(expected), expected), f"{name} differs from that of receipt")


def _check_details(document: JsonValue, block: BlockHeader, disclosure: Disclosure, chain: ConfigurationChain) -> None:
    members = chain.get_configuration(block.checkpoint.epoch).members
    seconds, millis = divmod(block.time_millis, 1000)
    for name, expected in (
        ("time", strftime("%Y-%m-%dT%H:%M:%S", gmtime(seconds)) + f".{millis:03}Z"),
        ("member_name", members[check_range("member", disclosure.receipt.member, 0, len(members) - 1)].name),
        ("key", encode_base64(disclosure.key)),
        ("entry", encode_base64(disclosure.data)),
    ):
        require(document[name].to_string() == expected, f"{name} is not what the disclosure proves")


def verify_disclosure(disclosure_json: bytes | str, verifier: ReceiptVerifier) -> Disclosure:
    """Verifies every field of a disclosure."""
    document, chain = JsonValue.parse(disclosure_json).check_version(), verifier.chain
    extend_chain(document["receipt"]["checkpoint"].to_string(), chain)
    receipt = verifier.verify_receipt(document["receipt"])
    _check_receipt_copy(document)
    block = None
    if any(map(document.has_field, _DETAIL_FIELDS)):
        block = verify_headers(document["headers"].to_bytes(), chain, receipt.shard, receipt.index)
    stored_entry, entry_key = document["stored_entry"].to_bytes(), document["entry_key"].to_bytes()
    require(compute_hash(stored_entry) == receipt.entry_hash, "the SHA-256 of stored_entry is not the one in the receipt's leaf")
    key, data = receipt.stored_key, stored_entry
    if stored_entry.startswith(_SEALED_PREFIX):
        # Without headers the entry's epoch is unknown.
        epochs = range(receipt.checkpoint.epoch + 1) if block is None else [block.checkpoint.epoch]
        key, data = _open_entry(stored_entry, entry_key, _list_authors(chain, receipt, epochs))
    else:
        require(not entry_key, "entry_key is not empty, but the entry is not sealed")
    key_shard = int.from_bytes(compute_hash(key)[:8]) % chain.genesis.shard_count
    require(key_shard == receipt.shard, f"the entry is in shard {receipt.shard}, but its key routes to shard {key_shard}")
    text = disclosure_json if isinstance(disclosure_json, str) else decode_text(disclosure_json)
    disclosure = Disclosure(receipt, key, data, text.strip())
    if block is not None:
        _check_details(document, block, disclosure, chain)
    return disclosure
