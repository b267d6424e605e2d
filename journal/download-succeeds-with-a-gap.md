# `download` exited with 0 although its copy had a gap

**Found by** an independent tester (a model), as a lead.

**Cause.** It printed the gap and discarded it. A shard of which only indexes remained counted as one that was never archived.

**Fix.** Both are exit code 3, as in `archive`. An expired range is no gap.

**Tests.** `ArchiveVerdictIT.downloadFailsIfTheArchiveHasAGap` and `downloadFailsIfOnlyTheIndexesOfAShardRemain`.
