package main

const minimumFragmentCount = 16

type codeParameters struct{ memberCount, dataCount int }

// fragmentAssignment has the position of each voter of one epoch, and the codes of the earlier epochs that had a policy.
type fragmentAssignment struct {
	configuration *configuration
	positions     map[int]int
	codes         map[codeParameters]bool
}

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

func computeAssignment(chain configurationChain) *fragmentAssignment {
	a := &fragmentAssignment{positions: map[int]int{}, codes: map[codeParameters]bool{}}
	for _, next := range chain {
		a.applySuccessor(next)
	}
	return a
}

func (a *fragmentAssignment) applySuccessor(next *configuration) {
	if a.configuration != nil {
		if _, hasPolicy := a.configuration.findSetting(fullCopySetting); hasPolicy {
			a.codes[a.getCode()] = true
		}
	}
	a.configuration = next
	isTaken := map[int]bool{}
	for member, position := range a.positions {
		if next.voters.contains(member) {
			isTaken[position] = true
		} else {
			delete(a.positions, member)
		}
	}
	free := 0
	for _, member := range next.voters.listMembers() {
		if _, hasPosition := a.positions[member]; !hasPosition {
			for isTaken[free] {
				free++
			}
			a.positions[member], isTaken[free] = free, true
		}
	}
}

func (a *fragmentAssignment) getCode() codeParameters {
	code := codeParameters{0, 2}
	for _, position := range a.positions {
		code.memberCount = max(code.memberCount, position+1)
	}
	if faultLimit := a.configuration.getFaultLimit(); faultLimit > 1 {
		code.dataCount = a.configuration.signingKeys.getQuorumSize() - faultLimit
	}
	return code
}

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
	a := computeAssignment(chain)
	a.applySuccessor(next)
	for code := range a.codes {
		holderCount, requiredCount := 0, code.dataCount+next.getFaultLimit()
		if needsMargin {
			requiredCount += next.getMargin()
		}
		for member, position := range a.positions {
			if r.holders.contains(member) && position < max(minimumFragmentCount, code.memberCount*3/2) {
				holderCount++
			}
		}
		require(holderCount >= requiredCount, "%d voters of epoch %d hold the coded history, expected %d", holderCount, next.epoch, requiredCount)
	}
}
