package main

import (
	"bytes"
	"sort"
)

const noMember = -1

// encodeSections is the inverse of restoreSections.
func (s *shardState) encodeSections() (sections [][]byte) {
	memberCount := len(s.reputation.members)
	tables := make([][][]byte, 3+3*memberCount)
	addRow := func(section int, row *encoder) { tables[section] = append(tables[section], row.output) }
	for shard, newest := range s.anchors {
		addRow(1, new(encoder).writeInt(shard, 8).writeInt(newest.epoch, 4).writeInt(newest.height, 8))
	}
	for client, key := range s.clientKeys {
		addRow(3+2*client.member, new(encoder).writeInt(client.number, 8).writeRaw(key[:]))
	}
	for producer, end := range s.producers {
		row := new(encoder).writeInt(producer.client.member, 2).writeInt(producer.client.number, 4).writeInt(producer.stream, 2)
		addRow(4+2*producer.client.member, row.writeInt(int(end.sequence), 8).writeRaw(end.previousLeafHash[:]))
	}
	for client, r := range s.revocations {
		addRow(3+2*memberCount+client.member, new(encoder).writeInt(client.number, 8).writeInt(r.epoch, 4).writeInt(r.index, 4))
	}
	for _, rows := range tables {
		sort.Slice(rows, func(i, j int) bool { return bytes.Compare(rows[i], rows[j]) < 0 })
		sections = append(sections, bytes.Join(rows, nil))
	}

	rules := new(encoder).writeRaw(s.chain.getNewest().hash[:])
	if s.ledgerVersion > 1 {
		rules.writeInt(s.ledgerVersion, 2)
	}
	sections[0], sections[2] = rules.output, s.reputation.encodeSection()
	if s.ledgerVersion < firstVersionWithRevocations {
		sections = sections[:3+2*memberCount]
	}
	if s.centrality != nil {
		sections = append(sections, s.centrality.encodeSection())
	}
	if s.ledgerVersion >= firstVersionWithRanges {
		sections = append(sections, s.ranges.encodeSection())
	}
	if s.ledgerVersion >= firstVersionWithCutoffs {
		sections = append(sections, s.encodeCutoffs(), new(encoder).writeMemberSet(s.reported).output)
	}
	if s.ledgerVersion >= firstVersionWithMemberChanges {
		sections = append(sections, s.pending.encodeSection())
	}
	if s.ledgerVersion >= firstVersionWithComplaints {
		sections = append(sections, s.reputation.encodeComplaintBudgets())
	}
	return sections
}

func computeStateHash(sections [][]byte) hash {
	message := buildMessage(tagLedgerState)
	for _, section := range sections {
		sectionHash := computeHash(section)
		message = append(message, sectionHash[:]...)
	}
	return computeHash(message)
}

// createGenesisHeader returns the derived header of height 0.
func (s *shardState) createGenesisHeader() blockHeader {
	var empty payload
	empty.decodePayload(make([]byte, 8))
	treeRoot, stateHash := s.tree.computeRoot(), computeStateHash(s.encodeSections())
	eligible, banned := s.reputation.computeGate(noMember)
	e := new(encoder).writeRaw(s.origin.encodeBinary()).writeRaw(make([]byte, 30+8+32)) // leadership, height, parent_hash
	e.writeRaw(empty.hash[:]).writeInt(8, 4).writeRaw(make([]byte, 1+32+8))             // data_chunk_count, chunk_root, tree_size
	e.writeRaw(treeRoot[:]).writeRaw(stateHash[:]).writeRaw(make([]byte, 8+8))          // time_millis, window
	return decodeAll(e.writeMemberSet(eligible).writeMemberSet(banned).writeInt(handoverNone, 1).output, (*decoder).readHeader)
}

// verifySummary checks the handover flag and the fields from state_hash to banned, once the state holds the payload p.
// successor is the member that the flag REMOTE would name, from the parent's state.
func (s *shardState) verifySummary(header *blockHeader, p *payload, successor int) {
	parent, r := &s.header, s.reputation
	eligible, banned := parent.eligible, parent.banned
	if len(p.records) > 0 {
		exemptMember := noMember
		keepsLeader := header.height != header.startHeight || parent.isTermRenewedBy(header.leader)
		if s.ledgerVersion >= firstVersionWithLeaderExemption && keepsLeader && parent.eligible.contains(header.leader) {
			exemptMember = header.leader
		}
		eligible, banned = r.computeGate(exemptMember)
	}

	hasContent := len(p.records) > 0 || len(p.bundles) > 0
	needsVerdict := hasContent && header.handover != handoverConfiguration &&
		(r.applyVerdictRule(header.leader, eligible) || s.ledgerVersion >= firstVersionWithComplaints && r.applyComplaintRule(header, p))
	require(needsVerdict == (header.handover == handoverVerdict), "handover %d does not fit the scores", header.handover)
	require(header.handover != handoverRollback || r.window >= r.termStartWindow+minimumRenewalPeriod,
		"the term began in window %d, and cannot be renewed in window %d", r.termStartWindow, r.window)
	if header.handover == handoverRemote {
		require(successor != noMember && s.centrality != nil, "handover %d needs a remote leader", header.handover)
		eligible = s.applyRemoteHandover(header.leader, successor, eligible)
	}

	require(header.timeMillis == r.timeMillis && header.window == r.window,
		"time_millis and window are %d and %d, expected %d and %d", header.timeMillis, header.window, r.timeMillis, r.window)
	require(header.eligible == eligible && header.banned == banned, "eligible and banned are %v and %v, expected %v and %v",
		header.eligible.listMembers(), header.banned.listMembers(), eligible.listMembers(), banned.listMembers())
	require(header.stateHash == computeStateHash(s.encodeSections()), "the state after the block does not match state_hash")
}
