# A damaged segment that the peers had pruned stopped `archive` and `prune`

**Found by** an independent tester (a model), on real processes.

**Symptom.** Both commands exited with 1 for good, even after the operator had copied in a peer's archived segments.

**Cause.** Those end at other heights. Repair read no overlapping segment. If one contained the damaged segment, the node ignored the latter, but the commands did not.

**Fix.** Repair reads every overlapping segment. `archive` skips a segment inside one that it has archived, and `prune` deletes it with that one.

**Tests.** `HistoryServiceTest.repairUsesOverlappingSegmentsThatWereCopiedIn` and `ArchiveVerdictIT.aDamagedSegmentInsideOneThatWasCopiedInStopsNothing`.
