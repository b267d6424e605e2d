package main

import "testing"

func TestLostSpans(t *testing.T) {
	lossy := &configuration{extension: &extension{recoveryPoints: []recoveryPoint{{shard: 1, lostSpans: []logSpan{{1, 2, 10, 20}}}}}}
	repaired := &configuration{extension: &extension{recoveryPoints: []recoveryPoint{{shard: 1}}}}
	chain := configurationChain{&configuration{}, lossy}
	for index, expected := range map[uint64]bool{9: false, 10: true, 19: true, 20: false} {
		if chain.isInLostSpan(1, index) != expected {
			t.Errorf("index %d: expected isInLostSpan to be %t", index, expected)
		}
	}
	if chain.isInLostSpan(0, 10) || append(chain, repaired).isInLostSpan(1, 10) {
		t.Error("a span applies only to its shard, and only until that shard's next recovery")
	}
}
