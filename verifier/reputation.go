package main

import "sort"

// The constants of docs/reputation.md. Durations count windows.
const (
	maximumScore         = 100
	firstSuspension      = 300
	windowsPerDay        = 43200
	maximumStrikeCount   = 9
	minimumSpacing       = 30
	maximumSpacing       = 480
	minimumRenewalPeriod = 15
)

type score struct {
	value     int
	isPassing bool
}

var initialScore = score{maximumScore, true}

type memberReputation struct {
	score        score
	isBanned     bool
	strikeCount  int
	strikeWindow int
	// fullBudgetWindow is the first window with a full budget of complaints. It has a section of its own.
	fullBudgetWindow int
}

// backoff spaces the handovers of one cause.
type backoff struct{ window, spacing int }

// tally counts the reports of one window.
type tally struct {
	observers                  memberSet
	freshCounts, laggingCounts []byte
	slowCount, responsiveCount int
}

// reputation is section 2 of the state.
type reputation struct {
	window, timeMillis int
	tallies            []*tally // Of the open window, then of the two before it.
	clocksMillis       []int
	members            []memberReputation
	turnaround         score
	graceEndWindow     int
	backoff            backoff
	termStartWindow    int
	voters             memberSet // Of the newest configuration. It is not in the section.
}

func createTally(memberCount int) *tally {
	return &tally{freshCounts: make([]byte, memberCount), laggingCounts: make([]byte, memberCount)}
}

func createReputation(genesis *configuration) *reputation {
	r := &reputation{turnaround: initialScore}
	r.setVoters(genesis)
	return r
}

// setVoters discards the open tallies, and adds the new member numbers of c.
func (r *reputation) setVoters(c *configuration) {
	memberCount := len(c.memberNames)
	r.voters, r.clocksMillis = c.voters, nil
	r.tallies = []*tally{createTally(memberCount), createTally(memberCount), createTally(memberCount)}
	for len(r.members) < memberCount {
		r.members = append(r.members, memberReputation{score: initialScore})
	}
}

func (d *decoder) readScore() score     { return score{d.readU8(), d.readBool()} }
func (d *decoder) readBackoff() backoff { return backoff{d.readInt64(), d.readU16()} }

func (d *decoder) readReputation(memberCount int) *reputation {
	readCounts := func() []byte { return append([]byte(nil), d.readRaw(memberCount)...) }
	r := &reputation{
		d.readInt64(), d.readInt64(),
		readList(d, 3, func(d *decoder) *tally {
			return &tally{d.readMemberSet(), readCounts(), readCounts(), d.readU8(), d.readU8()}
		}),
		readList(d, uint64(memberCount), (*decoder).readInt64),
		readList(d, uint64(memberCount), func(d *decoder) memberReputation {
			return memberReputation{d.readScore(), d.readBool(), int(d.readUnsigned(1, maximumStrikeCount)), d.readInt64(), 0}
		}),
		d.readScore(), d.readInt64(), d.readBackoff(), d.readInt64(), memberSet{},
	}
	require(len(r.tallies) == 3 && len(r.members) == memberCount, "section 2 has %d tallies and %d members", len(r.tallies), len(r.members))
	return r
}

func (e *encoder) writeScore(s score) *encoder { return e.writeInt(s.value, 1).writeBool(s.isPassing) }
func (e *encoder) writeBackoff(b backoff) *encoder {
	return e.writeInt(b.window, 8).writeInt(b.spacing, 2)
}

func (r *reputation) encodeSection() []byte {
	e := new(encoder).writeInt(r.window, 8).writeInt(r.timeMillis, 8).writeInt(len(r.tallies), 4)
	for _, t := range r.tallies {
		e.writeMemberSet(t.observers).writeRaw(t.freshCounts).writeRaw(t.laggingCounts).writeInt(t.slowCount, 1).writeInt(t.responsiveCount, 1)
	}
	e.writeInt(len(r.clocksMillis), 4)
	for _, clockMillis := range r.clocksMillis {
		e.writeInt(clockMillis, 8)
	}
	e.writeInt(len(r.members), 4)
	for _, m := range r.members {
		e.writeScore(m.score).writeBool(m.isBanned).writeInt(m.strikeCount, 1).writeInt(m.strikeWindow, 8)
	}
	return e.writeScore(r.turnaround).writeInt(r.graceEndWindow, 8).writeBackoff(r.backoff).writeInt(r.termStartWindow, 8).output
}

func (s *score) applyPenalty() {
	s.value = max(0, s.value-25)
	s.isPassing = s.isPassing && s.value > 25
}

func (s *score) applyReward() {
	s.value = min(maximumScore, s.value+5)
	s.isPassing = s.isPassing || s.value >= 90
}

func (b backoff) getEndWindow() int { return b.window + b.spacing }

func (b *backoff) recordHandover(window int) {
	if window < b.window+2*b.spacing {
		*b = backoff{window, min(maximumSpacing, 2*b.spacing)}
	} else {
		*b = backoff{window, minimumSpacing}
	}
}

func (m memberReputation) getSuspensionEndWindow() int {
	if m.strikeCount == 0 {
		return 0
	}
	return m.strikeWindow + min(windowsPerDay, firstSuspension<<(m.strikeCount-1))
}

func getFaultLimit(memberCount int) int { return (memberCount - 1) / 3 }

// addObserver notes that a voter or learner has reported on window, and returns that window's tally.
func (r *reputation) addObserver(member, window int) *tally {
	age := r.window - window
	require(age >= 0 && age < len(r.tallies), "the report is for window %d, and window %d is open", window, r.window)
	t := r.tallies[age]
	require(!t.observers.contains(member), "member %d reports twice for window %d", member, window)
	t.observers.add(member)
	return t
}

// applyReport counts a report in the block with the given header. Its observer is a voter.
func (r *reputation) applyReport(report report, header *blockHeader, quorumSize int) {
	t, majority := r.addObserver(report.observer, report.window), (r.voters.countMembers()-1)/2+1

	var rated memberSet
	countRatings := func(members memberSet, counts []byte, applyVerdict func(*score)) {
		for _, member := range members.listMembers() {
			require(r.voters.contains(member) && !rated.contains(member), "the report rates %d twice, or that is no member", member)
			rated.add(member)
			if member == report.observer {
				continue
			}
			if counts[member]++; int(counts[member]) == majority {
				applyVerdict(&r.members[member].score)
			}
		}
	}
	countRatings(report.fresh, t.freshCounts, (*score).applyReward)
	countRatings(report.lagging, t.laggingCounts, (*score).applyPenalty)
	if report.term == header.term && report.observer != header.leader {
		count, applyVerdict := &t.responsiveCount, r.turnaround.applyReward
		if report.isLeaderSlow {
			count, applyVerdict = &t.slowCount, r.turnaround.applyPenalty
		}
		if *count++; *count == majority {
			applyVerdict()
		}
	}

	if report.window < r.window {
		return
	}
	r.clocksMillis = append(r.clocksMillis, report.clockMillis)
	sort.Ints(r.clocksMillis)
	if len(r.clocksMillis) == quorumSize {
		r.window, r.timeMillis = r.window+1, max(r.timeMillis, r.clocksMillis[quorumSize/2])
		r.tallies, r.clocksMillis = []*tally{createTally(len(r.members)), r.tallies[0], r.tallies[1]}, nil
	}
}

// startTerm applies the election of leader after the block parent.
func (r *reputation) startTerm(parent *blockHeader, leader int) {
	if parent.height > 0 && parent.handover == handoverNone {
		m := &r.members[parent.leader]
		liveStrikeCount := max(0, m.strikeCount-(r.window-m.strikeWindow)/windowsPerDay)
		m.strikeCount, m.strikeWindow = min(maximumStrikeCount, liveStrikeCount+1), r.window
	}
	for _, t := range r.tallies {
		t.slowCount, t.responsiveCount = 0, 0
	}
	r.termStartWindow = r.window
	if parent.isTermRenewedBy(leader) {
		return
	}
	r.turnaround, r.graceEndWindow = initialScore, 0
	if eligible, _ := r.computeGate(noMember); !eligible.contains(leader) {
		r.graceEndWindow = r.window + minimumSpacing
	}
}

// computeGate ignores any suspension of exemptMember.
func (r *reputation) computeGate(exemptMember int) (eligible, banned memberSet) {
	var failing []int
	for _, number := range r.voters.listMembers() {
		m := r.members[number]
		if m.isBanned {
			banned.add(number)
			continue
		}
		eligible.add(number)
		if !m.score.isPassing || number != exemptMember && r.window < m.getSuspensionEndWindow() {
			failing = append(failing, number)
		}
	}
	getRank := func(m memberReputation) int {
		if m.score.isPassing {
			return maximumScore
		}
		return m.score.value
	}
	sort.SliceStable(failing, func(i, j int) bool {
		a, b := r.members[failing[i]], r.members[failing[j]]
		return getRank(a) < getRank(b) || getRank(a) == getRank(b) && a.getSuspensionEndWindow() > b.getSuspensionEndWindow()
	})
	faultLimit := getFaultLimit(r.voters.countMembers())
	exclusionLimit := max(0, min(faultLimit, len(eligible.listMembers())-faultLimit-1))
	for _, number := range failing[:min(len(failing), exclusionLimit)] {
		eligible.remove(number)
	}
	return eligible, banned
}

// applyVerdictRule returns whether the scores end the term of leader, and records such a handover.
func (r *reputation) applyVerdictRule(leader int, eligible memberSet) bool {
	isExcluded := eligible != memberSet{} && !eligible.contains(leader)
	if isExcluded && r.members[leader].isBanned {
		return true
	}
	isDue := r.window >= r.backoff.getEndWindow() && (!r.turnaround.isPassing || isExcluded && r.window >= r.graceEndWindow)
	if isDue {
		r.backoff.recordHandover(r.window)
	}
	return isDue
}
