package main

const (
	leafVersion        = 1
	maximumKeyLength   = 256
	sessionNonceOffset = 24
)

type producerID struct {
	client clientID
	stream int
}

// producerState is what a producer's next leaf must hold. Its zero value is the initial state.
type producerState struct {
	sequence         uint64
	previousLeafHash hash
}

type leaf struct {
	producer        producerID
	key             []byte
	entryHash, hash hash
}

func (d *decoder) readProducerID() producerID {
	client := d.readClientID()
	require(client.member < maximumMemberCount, "producer member %d is not below %d", client.member, maximumMemberCount)
	return producerID{client, d.readU16()}
}

func (d *decoder) readProducerState() producerState { return producerState{d.readU64(), d.readHash()} }

func (d *decoder) readKey() []byte { return d.readRaw(int(d.readUnsigned(2, maximumKeyLength))) }

func (d *decoder) readLeaf() (result leaf) {
	start := d.remaining
	version := d.readU8()
	require(version == leafVersion, "the leaf has version %d, expected %d", version, leafVersion)
	result.producer = d.readProducerID()
	d.readProducerState()
	result.entryHash, result.key = d.readHash(), d.readRaw(d.readU16())
	result.hash = hashLeaf(d.getBytesSince(start))
	return result
}

func computeLeafHash(encodedProducer []byte, state producerState, key, data []byte) hash {
	entryHash := computeHash(data)
	leaf := appendUnsigned(append([]byte{leafVersion}, encodedProducer...), state.sequence, 8)
	leaf = append(append(leaf, state.previousLeafHash[:]...), entryHash[:]...)
	return hashLeaf(append(appendUnsigned(leaf, uint64(len(key)), 2), key...))
}
