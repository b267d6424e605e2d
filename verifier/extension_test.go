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

func TestLogMustNotEndBeyondARecoveryPoint(t *testing.T) {
	point := recoveryPoint{block: blockID{term: 5, height: 10}}
	chain := configurationChain{{}, {epoch: 1, extension: &extension{recoveryPoints: []recoveryPoint{point}}}}
	for _, testCase := range []struct {
		term, height uint64
		handover     int
		isRetained   bool
	}{
		{5, 10, handoverNone, true},
		{5, 11, handoverNone, false},
		{6, 10, handoverNone, false},
		{5, 11, handoverConfiguration, true},
		{5 + restartTermGap, 11, handoverNone, true},
	} {
		header := blockHeader{height: testCase.height, handover: testCase.handover}
		header.term = testCase.term
		if err := catchFailure(func() { chain.verifyBlockRetained(header) }); (err == nil) != testCase.isRetained {
			t.Errorf("%+v gave %v", testCase, err)
		}
	}
}
