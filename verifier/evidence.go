package main

type evidence struct{ first, second signedHeader }

func (d *decoder) readEvidence() evidence {
	return evidence{d.readSignedHeader(), d.readSignedHeader()}
}

// verifyEvidence returns the number of the convicted member.
func (chain configurationChain) verifyEvidence(e evidence) int {
	lower, higher := e.first, e.second
	if lower.height > higher.height {
		lower, higher = higher, lower
	}
	chain.verifyOrigin(lower.origin)
	require(lower.origin == higher.origin && lower.epoch == higher.epoch && lower.term == higher.term && lower.leader == higher.leader,
		"the headers differ in origin, epoch, term or leader")
	chain.verifySignedHeader(lower)
	chain.verifySignedHeader(higher)
	if lower.height == higher.height {
		require(lower.hash != higher.hash, "the headers are identical")
	} else {
		require(lower.leadership != higher.leadership || lower.handover != handoverNone ||
			higher.height == lower.height+1 && higher.parentHash != lower.hash,
			"the headers of heights %d and %d can lie on one chain", lower.height, higher.height)
	}
	return lower.leader
}
