package main

import "bytes"

const (
	maximumPayloadLength    = 8 << 20
	maximumEntryCount       = 32768
	maximumDataLength       = 262144
	maximumSealedDataLength = 264192
	leafHashPrefixLength    = 4
)

type bundle struct {
	producer    producerID
	first, next producerState
	keys        [][]byte
	signature   []byte
}

type payload struct {
	records    []record
	bundles    []bundle
	leafHashes []hash
	hash       hash
}

// decodePayload fills p as it decodes, so that p.leafHashes locates the damage after a failure.
func (p *payload) decodePayload(data []byte) {
	require(len(data) <= maximumPayloadLength, "the payload has %d bytes, expected at most %d", len(data), maximumPayloadLength)
	decodeAll(data, func(d *decoder) *payload {
		p.records = readList(d, 256, (*decoder).readRecord)
		message := buildMessage(tagPayload, d.getBytesSince(data))
		p.bundles = readList(d, 1024, p.readBundle)
		message = appendUnsigned(message, uint64(len(p.bundles)), 4)
		for _, b := range p.bundles {
			message = appendUnsigned(message, uint64(len(b.keys)), 4)
			message = append(append(message, b.next.previousLeafHash[:]...), b.signature...)
		}
		p.hash = computeHash(message)
		return p
	})
}

func (p *payload) readBundle(d *decoder) (b bundle) {
	start := d.remaining
	b.producer = d.readProducerID()
	encodedProducer := d.getBytesSince(start)
	b.first = d.readProducerState()
	b.next = b.first
	b.keys = readList(d, uint64(maximumEntryCount-len(p.leafHashes)), func(d *decoder) []byte {
		key, data := d.readKey(), d.readBytes()
		maximumLength := maximumDataLength
		if bytes.HasPrefix(data, []byte("\xa5SEAL")) {
			maximumLength = maximumSealedDataLength
		}
		require(len(data) >= 1 && len(data) <= maximumLength, "an entry has %d bytes, expected 1 to %d", len(data), maximumLength)
		b.next = producerState{b.next.sequence + 1, computeLeafHash(encodedProducer, b.next, key, data)}
		p.leafHashes = append(p.leafHashes, b.next.previousLeafHash)
		return key
	})
	require(len(b.keys) >= 1, "a bundle has no entries")
	b.signature = d.readSignature()
	return b
}

// locateDamage returns the offset in the block of the first leaf that disagrees with prefixes, or 0 if none does.
func (p *payload) locateDamage(prefixes []byte) uint64 {
	for offset, leafHash := range p.leafHashes {
		if !bytes.HasPrefix(prefixes, leafHash[:leafHashPrefixLength]) {
			return uint64(offset)
		}
		prefixes = prefixes[leafHashPrefixLength:]
	}
	if len(prefixes) > 0 {
		return uint64(len(p.leafHashes))
	}
	return 0
}
