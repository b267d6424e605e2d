package main

// fragmentsPerDataFragment is the ratio of a code's fragment count to its k.
const fragmentsPerDataFragment = 4

type custodyClaim struct {
	member, epoch, rangeCount int
	signedPart                []byte
	signature                 []byte
}

func (d *decoder) readCustodyClaim() custodyClaim {
	member := d.readU16()
	start := d.remaining
	return custodyClaim{member, d.readU32(), d.readInt64(), d.getBytesSince(start), d.readSignature()}
}

func (c custodyClaim) applyRecord(state *shardState, _ *blockHeader) {
	require(state.pending != nil && c.epoch == state.pending.successor.epoch, "no configuration of epoch %d is pending", c.epoch)
	state.pending.successor.signingKeys.verifySignature(c.member, buildMessage(tagCustodyClaim, state.origin.encodeBinary(), c.signedPart), c.signature)
	require(c.rangeCount > 0 && uint64(c.rangeCount) == state.ranges.coded.statements.size && !state.ranges.holders.contains(c.member),
		"member %d is a holder already, or claims another number of ranges than are coded", c.member)
	state.ranges.holders.add(c.member)
}

func (c *configuration) getDataCount() int {
	if c.getFaultLimit() == 1 {
		return 2
	}
	return c.signingKeys.getQuorumSize() - c.getFaultLimit()
}

// countSufficientVoters returns how many voters certainly hold dataCount distinct fragments.
func (c *configuration) countSufficientVoters(dataCount int) int {
	fragmentsPerVoter := divideRoundingUp(dataCount, max(2, len(c.signingKeys)-c.getFaultLimit()-c.getMargin()-1))
	copyCount := divideRoundingUp(len(c.signingKeys)*fragmentsPerVoter, fragmentsPerDataFragment*dataCount)
	return (dataCount-1)*copyCount/fragmentsPerVoter + 1
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (c *configuration) getFaultLimit() int { return (len(c.signingKeys) - 1) / 3 }

func (c *configuration) getMargin() int {
	return (len(c.signingKeys) - c.signingKeys.getQuorumSize() + 1) / 2
}

func (c *configuration) getRequiredHolderCount() int {
	return c.signingKeys.getQuorumSize() + c.getMargin()
}

// verifyHolders verifies that the voters of next, which follows chain, hold enough of the coded history.
func (r certifiedRanges) verifyHolders(chain configurationChain, next *configuration, needsMargin bool) {
	if r.coded.statements.size == 0 {
		return
	}
	holderCount, spareCount := 0, next.getFaultLimit()
	if needsMargin {
		spareCount += next.getMargin()
	}
	for _, member := range next.voters.listMembers() {
		if r.holders.contains(member) {
			holderCount++
		}
	}
	for _, earlier := range chain {
		if _, hasPolicy := earlier.findSetting(fullCopySetting); hasPolicy {
			requiredCount := next.countSufficientVoters(earlier.getDataCount()) + spareCount
			require(holderCount >= requiredCount, "%d voters of epoch %d hold the coded history, expected %d", holderCount, next.epoch, requiredCount)
		}
	}
}
