package main

const complaintRefillPeriod = 1800

// applyComplaintRule returns whether a complaint among the records of a block ends its term, and charges the first such one.
func (r *reputation) applyComplaintRule(header *blockHeader, p *payload) bool {
	for _, candidate := range p.records {
		complaint, isReport := candidate.(report)
		if !isReport || !complaint.isLeaderSlow || complaint.term != header.term || complaint.observer == header.leader {
			continue
		}
		m := &r.members[complaint.observer]
		if r.window > r.termStartWindow && m.fullBudgetWindow <= r.window {
			m.fullBudgetWindow = r.window + complaintRefillPeriod
			return true
		}
	}
	return false
}

func (r *reputation) encodeComplaintBudgets() []byte {
	e := new(encoder)
	for _, m := range r.members {
		e.writeInt(m.fullBudgetWindow, 8)
	}
	return e.output
}

func (r *reputation) readComplaintBudgets(d *decoder) *reputation {
	for member := range r.members {
		r.members[member].fullBudgetWindow = d.readInt64()
	}
	return r
}
