package main

// pendingConfiguration is the record that announces a successor with other voters.
type pendingConfiguration struct {
	successor signedConfiguration
	encoded   []byte
}

// pendingChange has the window that was open when its record was logged.
type pendingChange struct {
	pendingConfiguration
	window int
}

type readiness struct {
	member, epoch, window int
	signedPart, signature []byte
}

func (d *decoder) readPendingChange() *pendingChange {
	start := d.remaining
	return &pendingChange{pendingConfiguration{d.readSignedConfiguration(), d.getBytesSince(start)}, d.readInt64()}
}

func (d *decoder) readReadiness() readiness {
	member := d.readU16()
	start := d.remaining
	return readiness{member, d.readU32(), d.readInt64(), d.getBytesSince(start), d.readSignature()}
}

func (p *pendingChange) encodeSection() []byte {
	if p == nil {
		return nil
	}
	return new(encoder).writeRaw(p.encoded).writeInt(p.window, 8).output
}

func (c *configuration) changesVoters(previous *configuration) bool {
	return c.voters != previous.voters || len(c.memberNames) != len(previous.memberNames)
}

func (p pendingConfiguration) applyRecord(state *shardState, _ *blockHeader) {
	require(state.ledgerVersion >= firstVersionWithMemberChanges, "ledger version %d has fixed voters", state.ledgerVersion)
	require(state.pending == nil && p.successor.changesVoters(state.chain.getNewest()),
		"a configuration is pending already, or that of epoch %d changes no voter", p.successor.epoch)
	state.chain.addSuccessor(p.successor)
	state.pending = &pendingChange{p, state.reputation.window}
	state.ranges.holders = memberSet{}
}

func (r readiness) applyRecord(state *shardState, _ *blockHeader) {
	require(state.pending != nil && r.epoch == state.pending.successor.epoch, "no configuration of epoch %d is pending", r.epoch)
	state.pending.successor.signingKeys.verifySignature(r.member, buildMessage(tagReadiness, state.origin.encodeBinary(), r.signedPart), r.signature)
	require(!state.chain.getNewest().voters.contains(r.member), "member %d is no learner", r.member)
	state.reputation.addObserver(r.member, r.window)
}

// activatePendingChange verifies that next is pending and may activate, and gives the scores its voters.
func (s *shardState) activatePendingChange(next *configuration) {
	require(s.pending != nil && s.pending.successor.hash == next.hash, "the configuration of epoch %d is not the pending one", next.epoch)
	r, observerCount := s.reputation, 0
	isOverdue := r.window >= s.pending.window+7*windowsPerDay
	for _, member := range next.voters.listMembers() {
		if r.tallies[0].observers.contains(member) || r.tallies[1].observers.contains(member) || r.tallies[2].observers.contains(member) {
			observerCount++
		} else {
			require(r.voters.contains(member) || isOverdue, "learner %d is not ready", member)
		}
	}
	require(observerCount >= next.signingKeys.getQuorumSize(), "only %d voters of epoch %d have reported recently", observerCount, next.epoch)
	s.ranges.verifyHolders(s.chain, next, !isOverdue)
	r.setVoters(next)
	s.pending = nil
}

func (s *shardState) findPendingSuccessor() *configuration {
	if s.pending == nil {
		return nil
	}
	return s.pending.successor.configuration
}
