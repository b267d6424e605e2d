package main

const maximumCutoffSeconds = 253402300799

// certificateHolder is a member's operator (number 0), or its node of shard number-1.
type certificateHolder struct{ member, number int }

type certificateRevocation struct {
	holder        certificateHolder
	cutoffSeconds int
	signedPart    []byte
	adminKey      publicKey
	signature     []byte
}

func (d *decoder) readCertificateHolder() certificateHolder {
	return certificateHolder{d.readU16(), d.readU16()}
}

func (r certificateRevocation) applyRecord(state *shardState, header *blockHeader) {
	require(state.ledgerVersion >= firstVersionWithCutoffs, "ledger version %d has no certificate revocations", state.ledgerVersion)
	configuration := state.chain.getConfiguration(header.epoch)
	require(r.holder.number <= configuration.shardCount, "holder %+v is not in the configuration", r.holder)
	require(r.cutoffSeconds > state.cutoffs[r.holder] && r.cutoffSeconds <= maximumCutoffSeconds,
		"the cutoff of holder %+v is %d, expected %d to %d", r.holder, r.cutoffSeconds, state.cutoffs[r.holder]+1, maximumCutoffSeconds)
	message := buildMessage(tagCertificateRevocation, state.origin.genesisHash[:], r.signedPart)
	configuration.adminKeys.verifySignature(r.holder.member, message, r.signature)
	require(r.adminKey == configuration.adminKeys[r.holder.member], "the revocation names another admin key")
	state.cutoffs[r.holder] = r.cutoffSeconds
}

func (s *shardState) restoreCutoffs(section []byte) {
	for d := (&decoder{section}); len(d.remaining) > 0; {
		d.readUnsigned(4, 0)
		holder := d.readCertificateHolder()
		s.cutoffs[holder] = d.readInt64()
	}
}

func (s *shardState) encodeCutoffs() []byte {
	e := new(encoder)
	for member := range s.reputation.members {
		for number := 0; number <= s.chain[0].shardCount; number++ {
			if seconds, exists := s.cutoffs[certificateHolder{member, number}]; exists {
				e.writeInt(member, 6).writeInt(number, 2).writeInt(seconds, 8)
			}
		}
	}
	return e.output
}
