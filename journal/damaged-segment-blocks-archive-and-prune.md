# A damaged segment that the peers had pruned stopped `archive` and `prune`

**Found by** an independent tester (a model), on real processes.

**Symptom.** Both commands exited with 1 for good, even after the operator had copied in a peer's archived segments.

**Cause.** Those end at other heights. Repair read no overlapping segment. If one contained the damaged segment, the node ignored the latter, but the commands did not.

**Fix.** Repair reads every overlapping segment. `archive` skips a segment inside one that it has archived, and `prune` deletes it with that one.

**Tests.** `HistoryServiceTest.repairUsesOverlappingSegmentsThatWereCopiedIn` and `ArchiveVerdictIT.aDamagedSegmentInsideOneThatWasCopiedInStopsNothing`.

## The damaged file stayed

An independent tester (a model) then found, on real processes, that `verify log` failed on such a node until the range was pruned. The copied segment hid the damaged one from the scrubber and from repair.
The scrub of an intact segment now also checks those that it contains, and moves the damaged ones to `damaged/` (`DiskFaultTest.movesADamagedSegmentAsideOnceAnIntactOneContainsIt`). It costs one directory listing per scrub.
