package main

import (
	"bytes"
	"sort"
)

const (
	measurementPeriod = 5
	evaluationPeriod  = 30
)

// centrality is the last section of the state in ledger version 3.
type centrality struct {
	settled           memberSet
	tenureStartWindow int
	backoff           backoff
	roundTripsMillis  [][]byte // Indexed by observer, then by member.
}

func createCentrality(memberCount, window int) *centrality {
	c := &centrality{tenureStartWindow: window}
	for len(c.roundTripsMillis) < memberCount {
		c.roundTripsMillis = append(c.roundTripsMillis, bytes.Repeat([]byte{255}, memberCount))
	}
	return c
}

func (d *decoder) readCentrality(memberCount int) *centrality {
	c := &centrality{d.readMemberSet(), d.readInt64(), d.readBackoff(), nil}
	for len(c.roundTripsMillis) < memberCount {
		c.roundTripsMillis = append(c.roundTripsMillis, d.readRaw(memberCount))
	}
	return c
}

func (c *centrality) encodeSection() []byte {
	e := new(encoder).writeMemberSet(c.settled).writeInt(c.tenureStartWindow, 8).writeBackoff(c.backoff)
	return e.writeRaw(bytes.Join(c.roundTripsMillis, nil)).output
}

func (c *centrality) getEvaluationStartWindow() int {
	return max(c.tenureStartWindow+measurementPeriod, c.backoff.getEndWindow())
}

func (c *centrality) settleMember(member int) {
	if len(c.settled.listMembers()) > 2*getFaultLimit(len(c.roundTripsMillis)) {
		c.settled = memberSet{}
	}
	c.settled.add(member)
}

// listRingAfter returns the other members in the order in which they follow leader.
func (s *shardState) listRingAfter(leader int) (ring []int) {
	getSortKey := func(member int) []byte {
		key := computeHash(appendUnsigned(s.origin.encodeBinary(), uint64(member), 2))
		return key[:]
	}
	for member := range s.reputation.members {
		ring = append(ring, member)
	}
	sort.Slice(ring, func(i, j int) bool { return bytes.Compare(getSortKey(ring[i]), getSortKey(ring[j])) < 0 })
	for ring[0] != leader {
		ring = append(ring[1:], ring[0])
	}
	return ring[1:]
}

// findCentralSuccessor returns noMember unless leader is remote and its evaluation has started.
func (s *shardState) findCentralSuccessor(leader int, eligible memberSet) int {
	c := s.centrality
	if c == nil || c.settled.contains(leader) || s.reputation.window < c.getEvaluationStartWindow() {
		return noMember
	}
	var distancesMillis []int
	for member := range c.roundTripsMillis {
		var reportedMillis []int
		for observer, row := range c.roundTripsMillis {
			if observer != member {
				reportedMillis = append(reportedMillis, int(row[member]))
			}
		}
		sort.Ints(reportedMillis)
		distancesMillis = append(distancesMillis, reportedMillis[s.chain.getNewest().signingKeys.getQuorumSize()-2])
	}
	var candidates []int
	nearestMillis := 255
	for _, member := range s.listRingAfter(leader) {
		if eligible.contains(member) && !c.settled.contains(member) {
			candidates, nearestMillis = append(candidates, member), min(nearestMillis, distancesMillis[member])
		}
	}
	ascendingMillis := append([]int(nil), distancesMillis...)
	sort.Ints(ascendingMillis)
	radiusMillis := max(nearestMillis, ascendingMillis[getFaultLimit(len(distancesMillis))/2])
	for _, member := range candidates {
		if distancesMillis[member] <= radiusMillis && distancesMillis[leader] > radiusMillis+max(2, radiusMillis/16) {
			return member
		}
	}
	return noMember
}

// settleCentralLeader applies the rule for a report that closes a window.
func (s *shardState) settleCentralLeader(leader int) {
	c := s.centrality
	if c == nil || c.settled.contains(leader) || s.reputation.window < c.getEvaluationStartWindow()+evaluationPeriod {
		return
	}
	if eligible, _ := s.reputation.computeGate(noMember); s.findCentralSuccessor(leader, eligible) == noMember {
		c.settleMember(leader)
	}
}

// applyRemoteHandover returns eligible without the members between leader and successor.
func (s *shardState) applyRemoteHandover(leader, successor int, eligible memberSet) memberSet {
	s.centrality.settleMember(successor)
	s.centrality.backoff.recordHandover(s.reputation.window)
	for ring := s.listRingAfter(leader); ring[0] != successor; ring = ring[1:] {
		eligible.remove(ring[0])
	}
	return eligible
}
