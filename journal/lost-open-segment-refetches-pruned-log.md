# A lost open segment undid pruning and replaced sealed segments

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A young node replayed from genesis, stored its pruned range again, and deleted its markers and intact segments.

**Cause.** Recovery restarted at genesis, and a new segment replaced all those that it contained.

**Fix.** Recovery restarts at the start of the last sealed segment. The open segment ends once it has passed the sealed log, and
goes to `retained/` because it repeats a sealed one. Repair takes the blocks above the sealed log from it.

**Test.** `HistoryServiceTest.lostOpenSegmentChangesNoSealedOrPrunedSegment`.

**Cost.** One segment is fetched again, and kept briefly.
