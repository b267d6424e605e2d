package main

import (
	"encoding/binary"
	"math/bits"
)

// memberSet has one bit for each member number.
type memberSet [2]uint64

func (d *decoder) readMemberSet() memberSet {
	words := d.readRaw(16)
	return memberSet{binary.BigEndian.Uint64(words), binary.BigEndian.Uint64(words[8:])}
}

func (s memberSet) contains(member int) bool { return s[member/64]>>(member%64)&1 == 1 }
func (s *memberSet) add(member int)          { s[member/64] |= 1 << (member % 64) }
func (s *memberSet) remove(member int)       { s[member/64] &^= 1 << (member % 64) }

func (s memberSet) countMembers() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

func (s memberSet) intersect(other memberSet) memberSet {
	return memberSet{s[0] & other[0], s[1] & other[1]}
}

func (s memberSet) listMembers() (members []int) {
	for member := 0; member < 128; member++ {
		if s.contains(member) {
			members = append(members, member)
		}
	}
	return members
}
