"""Block headers, which prove the log time and the epoch of an entry."""

from dataclasses import dataclass
from itertools import pairwise

from .chain import ConfigurationChain, decode_signatures
from .checkpoint import Checkpoint
from .encoding import HASH_LENGTH, Decoder, VerificationError, check_range, compute_hash, require

_HEADER_LENGTH = 294
_MESSAGE_PREFIX = b"\x01\x04"
_MAX_ANCESTOR_COUNT = 4096
_MAX_HANDOVER = 7


@dataclass(frozen=True)
class BlockHeader:
    genesis_hash: bytes
    checkpoint: Checkpoint
    parent_hash: bytes
    time_millis: int


def _decode_header(source: Decoder) -> BlockHeader:
    encoded = source.read_raw(_HEADER_LENGTH)
    decoder = Decoder(encoded)
    genesis_hash, shard, epoch = decoder.read_raw(HASH_LENGTH), decoder.read_u16(), decoder.read_u32()
    _term, _leader, _boot_id, _start_height = decoder.read_u64(), decoder.read_u16(), decoder.read_raw(8), decoder.read_u64()
    height, parent_hash = decoder.read_u64(), decoder.read_raw(HASH_LENGTH)
    _payload_hash, _payload_length = decoder.read_raw(HASH_LENGTH), decoder.read_u32()
    _data_chunk_count, _chunk_root = decoder.read_u8(), decoder.read_raw(HASH_LENGTH)
    tree_size, tree_root, _state_hash = decoder.read_u64(), decoder.read_raw(HASH_LENGTH), decoder.read_raw(HASH_LENGTH)
    time_millis, _window = decoder.read_u64(), decoder.read_u64()
    _eligible, _banned = decoder.read_member_set(), decoder.read_member_set()
    check_range("handover", decoder.read_u8(), 0, _MAX_HANDOVER)
    decoder.check_end()
    checkpoint = Checkpoint(shard, tree_size, tree_root, epoch, height, compute_hash(_MESSAGE_PREFIX + encoded))
    return BlockHeader(genesis_hash, checkpoint, parent_hash, time_millis)


def verify_headers(encoded_headers: bytes, chain: ConfigurationChain, shard: int, index: int) -> BlockHeader:
    """Verifies consecutive headers that end in a certified one, and returns that of the block which added `index`."""
    decoder = Decoder(encoded_headers)
    ancestor_count = check_range("the count of ancestor headers", decoder.read_u32(), 0, _MAX_ANCESTOR_COUNT)
    headers = [_decode_header(decoder) for _ in range(ancestor_count + 1)]
    signatures = decode_signatures(decoder)
    decoder.check_end()
    last = headers[-1].checkpoint
    require((headers[-1].genesis_hash, last.shard) == (chain.genesis.hash, shard), f"the headers are not of shard {shard}")
    message = last.format_text(chain).encode()
    chain.get_configuration(last.epoch).verify_quorum(message, signatures, lambda member: member.signing_key)
    block = None
    for parent, header in pairwise(headers):
        is_parent = parent.checkpoint.header_hash == header.parent_hash
        require(is_parent, f"the header at height {parent.checkpoint.height} is not the parent of the next")
        if parent.checkpoint.tree_size <= index < header.checkpoint.tree_size:
            block = header
    if block is None or block.checkpoint.epoch != last.epoch:
        raise VerificationError(f"the headers do not certify the block that added index {index}")
    return block
