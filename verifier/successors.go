package main

import "math"

// deltasTag takes the place of the count in the delta form of Successors.
const deltasTag = math.MaxInt32

// extensionMarker takes the place of the count of member runs in a Delta that starts with an Extension.
const extensionMarker = 0

// readSuccessors decodes Successors, and passes each configuration to add before it decodes the next.
func (d *decoder) readSuccessors(chain configurationChain, add func(configurationChain, signedConfiguration) configurationChain) configurationChain {
	count := d.readU32()
	if count != deltasTag {
		for ; count > 0; count-- {
			chain = add(chain, d.readSignedConfiguration())
		}
		return chain
	}
	count = d.readU32()
	return decodeAll(d.readBytes(), func(d *decoder) configurationChain {
		for epoch := 0; epoch < count; epoch++ {
			chain = add(chain, signedConfiguration{d.readDelta(chain.getConfiguration(epoch)), d.readMemberSignatures()})
		}
		return chain
	})
}

// readDelta rebuilds and decodes the encoding of the successor of previous.
func (d *decoder) readDelta(previous *configuration) *configuration {
	encoded := append(appendUnsigned(nil, uint64(previous.epoch+1), 4), previous.hash[:]...)
	var encodedExtension []byte
	if lookahead := *d; lookahead.readU32() == extensionMarker {
		start := lookahead.remaining
		lookahead.readExtension()
		encodedExtension, *d = lookahead.getBytesSince(start), lookahead
	}
	encoded = appendShardCount(encoded, uint64(previous.shardCount), encodedExtension)
	previousLists := &decoder{previous.message[len(buildMessage(tagConfiguration, encoded)):]}
	for _, skipElement := range []func(*decoder){skipMember, skipAuditor, func(d *decoder) { d.readClientID() }} {
		readElement := func(d *decoder) []byte {
			start := d.remaining
			skipElement(d)
			return d.getBytesSince(start)
		}
		previousElements := readList(previousLists, anyCount, readElement)
		var elements []byte
		var elementCount uint64
		for runCount := d.readU32(); runCount > 0; runCount-- {
			copyIndex := d.readU32()
			copyEnd := copyIndex + d.readU32()
			require(copyEnd <= len(previousElements), "a run ends at element %d of %d", copyEnd, len(previousElements))
			for _, element := range append(previousElements[copyIndex:copyEnd:copyEnd], readList(d, anyCount, readElement)...) {
				elements = append(elements, element...)
				elementCount++
			}
			require(len(elements) <= 1<<20, "a list has %d bytes, expected at most 1 MiB", len(elements))
		}
		encoded = append(appendUnsigned(encoded, elementCount, 4), elements...)
	}
	return decodeAll(append(encoded, encodedExtension...), (*decoder).readConfiguration)
}

func skipMember(d *decoder) {
	d.readBytes() // name
	d.readRaw(64) // admin_key, signing_key
	d.readBytes() // tls_authority
	readList(d, anyCount, (*decoder).readBytes)
}

func skipAuditor(d *decoder) {
	d.readBytes() // name
	d.readBytes() // tls_authority
}

// addSuccessorsFromBase64 extends chain by the Successors in text.
func (chain configurationChain) addSuccessorsFromBase64(text string) configurationChain {
	return decodeAll(decodeBase64(text), func(d *decoder) configurationChain {
		return d.readSuccessors(chain, configurationChain.mergeSuccessor)
	})
}
