package main

const (
	handoverNone          = 0
	handoverVerdict       = 4
	handoverRollback      = 5
	handoverConfiguration = 6
	handoverRemote        = 7
)

type candidacy struct {
	epoch  int
	term   uint64
	leader int
	bootID [8]byte
}

type leadership struct {
	candidacy
	startHeight uint64
}

type blockID struct {
	epoch        int
	term, height uint64
	hash         hash
}

type blockHeader struct {
	leadership
	message                                            []byte
	origin                                             origin
	height, treeSize                                   uint64
	hash, parentHash, payloadHash, treeRoot, stateHash hash
	payloadLength, timeMillis, window, handover        int
	eligible, banned                                   memberSet
}

type signedHeader struct {
	blockHeader
	signature []byte
}

type certifiedHeader struct {
	blockHeader
	signatures memberSignatures
}

func (d *decoder) readCandidacy() candidacy {
	return candidacy{d.readU32(), d.readU64(), d.readU16(), *(*[8]byte)(d.readRaw(8))}
}

func (d *decoder) readBlockID() blockID {
	return blockID{d.readU32(), d.readU64(), d.readU64(), d.readHash()}
}

func (d *decoder) readHeader() (h blockHeader) {
	start := d.remaining
	h.origin, h.leadership = d.readOrigin(), leadership{d.readCandidacy(), d.readU64()}
	h.height, h.parentHash = d.readU64(), d.readHash()
	h.payloadHash, h.payloadLength = d.readHash(), d.readU32()
	_, _ = d.readU8(), d.readHash() // data_chunk_count, chunk_root
	h.treeSize, h.treeRoot, h.stateHash = d.readU64(), d.readHash(), d.readHash()
	h.timeMillis, h.window, h.eligible, h.banned = d.readInt64(), d.readInt64(), d.readMemberSet(), d.readMemberSet()
	h.handover = int(d.readUnsigned(1, handoverRemote))
	h.message = buildMessage(tagHeader, d.getBytesSince(start))
	h.hash = computeHash(h.message)
	return h
}

func (d *decoder) readSignedHeader() signedHeader {
	return signedHeader{d.readHeader(), d.readSignature()}
}

func (d *decoder) readCertifiedHeader() certifiedHeader {
	return certifiedHeader{d.readHeader(), d.readMemberSignatures()}
}

func (h *blockHeader) getID() blockID { return blockID{h.epoch, h.term, h.height, h.hash} }

func (h *blockHeader) isTermRenewedBy(nextLeader int) bool {
	return h.handover == handoverRollback && h.leader == nextLeader
}

func (h *blockHeader) getCheckpoint() checkpoint {
	return checkpoint{h.origin, h.treeSize, h.treeRoot, h.epoch, h.height, h.hash}
}

func (id blockID) isAbove(other blockID) bool {
	if id.epoch != other.epoch {
		return id.epoch > other.epoch
	}
	return id.term > other.term || id.term == other.term && id.height > other.height
}

func (chain configurationChain) verifySignedHeader(h signedHeader) {
	chain.getConfiguration(h.epoch).signingKeys.verifySignature(h.leader, h.message, h.signature)
}

func (chain configurationChain) verifyCertifiedHeader(h certifiedHeader) {
	chain.verifyCheckpoint(h.getCheckpoint(), h.signatures)
}
