# Segments that were copied back stopped `prune`

**Found by** an independent tester (a model), on real processes.

**Symptom.** After the runbook's copy from an archive with nested ranges, every `prune` exited with 3 and freed nothing.

**Cause.** `prune` waited for the node to index each segment. The node never indexes one that another contains, and reaches the others only as it scrubs.

**Fix.** `prune` derives a missing index from the verified copy. `archive` and the check of an expiry record read the segment if it has no index.

**Test.** `ArchiveVerdictIT.segmentsThatWereCopiedInWithoutAnIndexArePruned`, and the tester's script.
