# A peer left the checkpoints out of fetched history

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An honest node sealed one segment across several epochs without their last checkpoints. `verify log` and reads of it
failed for good.

**Cause.** Every checkpoint inside a fetched segment was optional.

**Fix.** `SegmentImport` refuses a block after an epoch's end, 4,096 blocks or 256 MiB without a checkpoint. Another peer then
supplies that run.

**Test.** `HistoryServiceTest.rejectsHistoryWithoutTheCheckpointOfAnEpochEnd`.

**Cost.** None measured. Such a segment from an older release is fetched again once it and its index are moved away.
