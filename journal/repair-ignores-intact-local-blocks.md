# Repair ignored a damaged segment's intact blocks

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A segment was never repaired because peers had pruned its intact part, and `missing_blocks` stayed 0.

**Cause.** Repair needed every block from peers, and the metric counted only gaps.

**Fix.** `LocalBlockSource` supplies the intact records of damaged files, also those after the damage. They are verified like a
peer's. The metric counts damaged segments.

**Test.** `HistoryServiceTest.repairUsesTheIntactBlocksThatPeersLack`.

**Cost.** Each attempt reads the damaged file.
