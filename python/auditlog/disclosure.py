"""Disclosures, which link a receipt to the original bytes of a sealed entry. docs/formats.md gives the layout."""

import hmac
from dataclasses import dataclass, field

import zstandard
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from .chain import ConfigurationChain
from .encoding import Decoder, JsonValue, VerificationError, check_range, compute_hash, decode_text, require
from .receipt import MAX_KEY_LENGTH, Receipt, ReceiptVerifier

_SEALED_PREFIX = b"\xa5SEAL"
_TRANSFER_PREFIX = _SEALED_PREFIX + b"\x03"
_KEY_LENGTH = 32
_SALT_LENGTH = 16
_WRAPPED_KEY_LENGTH = 84
_AUTHOR_LENGTH = 16
_MAX_DATA_LENGTH = 256 * 1024
_MAX_CONTENT_LENGTH = 6 + MAX_KEY_LENGTH + _MAX_DATA_LENGTH + _AUTHOR_LENGTH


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
    if not is_compressed:
        return body
    try:
        # The decompressor would allocate whatever size the frame states.
        check_range("the content size of the zstd frame", zstandard.frame_content_size(body), -1, length)
        return zstandard.ZstdDecompressor().decompress(body, max_output_size=length, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise VerificationError(f"the sealed content is not a zstd frame: {error}") from error


def _list_authors(chain: ConfigurationChain, receipt: Receipt) -> set[bytes]:
    """Returns the identifier of each occupant of the receipt's member number, since the epoch of the entry is unknown."""
    authorities = {
        configuration.members[receipt.member].tls_authority
        for configuration in map(chain.get_configuration, range(receipt.checkpoint.epoch + 1))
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


def verify_disclosure(disclosure_json: bytes | str, verifier: ReceiptVerifier) -> Disclosure:
    """Verifies the receipt, key and data of a disclosure. It neither verifies nor returns a log time or a member's name."""
    document = JsonValue.parse(disclosure_json).check_version()
    receipt = verifier.verify_receipt(document["receipt"])
    stored_entry = document["stored_entry"].to_bytes()
    require(compute_hash(stored_entry) == receipt.entry_hash, "the SHA-256 of stored_entry is not the one in the receipt's leaf")
    key, data = receipt.stored_key, stored_entry
    if stored_entry.startswith(_SEALED_PREFIX):
        key, data = _open_entry(stored_entry, document["entry_key"].to_bytes(), _list_authors(verifier.chain, receipt))
    key_shard = int.from_bytes(compute_hash(key)[:8]) % verifier.chain.genesis.shard_count
    require(key_shard == receipt.shard, f"the entry is in shard {receipt.shard}, but its key routes to shard {key_shard}")
    text = disclosure_json if isinstance(disclosure_json, str) else decode_text(disclosure_json)
    return Disclosure(receipt, key, data, text.strip())
