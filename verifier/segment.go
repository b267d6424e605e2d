package main

import (
	"encoding/binary"
	"hash/crc32"
)

// The types of a segment's records.
const (
	typeStart      = 0
	typeBlock      = 1
	typeCheckpoint = 2
	typeSnapshot   = 3
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type storedBlock struct {
	header            signedHeader
	prefixes, payload []byte
	recordIndex       int
	isRepeated        bool
}

type segment struct {
	state           *shardState
	blocks          map[hash]storedBlock
	checkpoints     map[uint64][]certifiedHeader
	last            *certifiedHeader
	lastRecordIndex int // Of the last record that holds the checkpoint last.
}

// segmentResult describes the verified part of a segment.
type segmentResult struct {
	origin        origin
	startHeight   uint64
	headers       []blockHeader    // The snapshot's header, if any, then each verified block's.
	damagedLeaf   uint64           // The offset of the damage in the first block that is not verified.
	pending       []*configuration // For each of headers, the successor that was pending before it, or nil.
	chain         configurationChain
	expiredHeight uint64 // The end of the expired coded ranges after the last verified block.
	err           error
}

func (d *decoder) readSegmentRecord() (recordType uint64, body []byte) {
	verifyChecksum := func(data, checksum []byte) {
		require(crc32.Checksum(data, castagnoliTable) == binary.BigEndian.Uint32(checksum), "a record fails its CRC-32C")
	}
	header := &decoder{d.readRaw(10)}
	verifyChecksum(header.remaining, d.readRaw(4))
	version := header.readU8()
	require(version == 1, "a record has version %d, expected 1", version)
	recordType = header.readUnsigned(1, typeSnapshot)
	body = d.readRaw(int(header.readUnsigned(4, 64<<20)))
	verifyChecksum(body, header.remaining)
	return recordType, body
}

func (s *segment) readRecords(genesis configurationChain, d *decoder) {
	for recordIndex := 0; s.state == nil || len(d.remaining) > 0; recordIndex++ {
		recordType, body := d.readSegmentRecord()
		require((recordType == typeStart) == (s.state == nil), "exactly the first record must be START")
		switch recordType {
		case typeStart:
			s.state = decodeAll(body, func(d *decoder) *shardState { return readStart(d, genesis) })
		case typeBlock:
			fields := &decoder{body}
			header, prefixes := fields.readSignedHeader(), fields.readBytes()
			_, isRepeated := s.blocks[header.hash]
			s.blocks[header.hash] = storedBlock{header, prefixes, fields.remaining, recordIndex, isRepeated}
		case typeCheckpoint:
			certified := decodeAll(body, (*decoder).readCertifiedHeader)
			s.checkpoints[certified.height] = append(s.checkpoints[certified.height], certified)
			if s.last == nil || certified.height >= s.last.height {
				s.last, s.lastRecordIndex = &certified, recordIndex
			}
		case typeSnapshot:
			decodeAll(body, createGenesisState(genesis, s.state.origin).restoreSnapshot)
		}
	}
}

// findCommittedBlocks returns the block of the highest checkpoint and its ancestors, highest first.
func (s *segment) findCommittedBlocks() (committed []storedBlock) {
	require(s.last != nil, "the segment has no checkpoint")
	endRecordIndex := s.lastRecordIndex
	for block, exists := s.blocks[s.last.hash]; exists; block, exists = s.blocks[block.header.parentHash] {
		require(!block.isRepeated && block.recordIndex < endRecordIndex,
			"the block at height %d is repeated, or follows its child or checkpoint", block.header.height)
		endRecordIndex = block.recordIndex
		committed = append(committed, block)
	}
	require(len(committed) > 0, "the block of the checkpoint at height %d is missing", s.last.height)
	return committed
}

func (s *segment) verifyBlock(block storedBlock, result *segmentResult) {
	header, p := &block.header.blockHeader, &payload{}
	s.state.verifyHeader(block.header)
	err := catchFailure(func() {
		p.decodePayload(block.payload)
		require(len(block.payload) == header.payloadLength && p.hash == header.payloadHash, "the payload does not match its header")
	})
	if err != nil {
		result.damagedLeaf = p.locateDamage(block.prefixes)
		requireNoError(err)
	}
	s.state.applyPayload(header, p)
	checkpoints := s.checkpoints[header.height]
	require(header.handover != handoverConfiguration || len(checkpoints) > 0, "the configuration block has no checkpoint")
	for _, certified := range checkpoints {
		require(certified.hash == header.hash, "the checkpoint is of another block")
		s.state.chain.verifyCertifiedHeader(certified)
	}
	s.state.header = *header
}

// verifySegment panics through require if the START record is invalid, and reports any other failure in the result.
func verifySegment(genesis configurationChain, data []byte) (result segmentResult) {
	s := &segment{blocks: map[hash]storedBlock{}, checkpoints: map[uint64][]certifiedHeader{}}
	readErr := catchFailure(func() { s.readRecords(genesis, &decoder{data}) })
	require(s.state != nil, "%w", readErr)
	result.origin, result.startHeight = s.state.origin, s.state.header.height
	if result.startHeight > 0 {
		result.headers, result.pending = append(result.headers, s.state.header), append(result.pending, s.state.findPendingSuccessor())
	}
	result.err = catchFailure(func() {
		committed := s.findCommittedBlocks()
		for index := len(committed) - 1; index >= 0; index-- {
			result.pending = append(result.pending, s.state.findPendingSuccessor())
			err := catchFailure(func() { s.verifyBlock(committed[index], &result) })
			require(err == nil, "height %d: %w", committed[index].header.height, err)
			result.headers = append(result.headers, s.state.header)
		}
	})
	result.chain, result.expiredHeight = s.state.chain, uint64(s.state.ranges.expiredHeight)
	if readErr != nil {
		result.err = readErr
	}
	return result
}
