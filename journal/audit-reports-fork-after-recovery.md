# After a recovery, every audit accused honest signers of a fork

**Found by** an independent tester (a model), with two shards and a recovery that lost entries.

**Cause.** The other shard's log keeps its anchors of the lost checkpoints, and `ShardAudit` compared them with the restarted log.

**Fix.** An anchor or receipt beyond a recovery point that the audited log has activated can confirm that log, but not contradict it. The ledger still accepts such anchors, since logs hold them.

**Cost.** The few anchors of the restart's own blocks in the old epoch are excused too, because a checkpoint names no term.

**Test.** `AuditTest.branchThatARecoveryHasLostFailsAndItsAnchorsAccuseNobody`.
