# A recovery made a revoked credential valid again

**Found by** an independent tester (a model), who restarted a shard from an archive that predated a revocation.

**Cause.** A revocation existed only in each shard's ledger state, which keeps no signature, so nobody could log it again.

**Fix.** A node stores each signed revocation beside its genesis file, outside the data directory. Once its shard has a recovery point, it refuses the certificates of the revocations that the log lacks, and offers those to the log. Its nodes in other shards send it theirs. This covers the cutoffs of nodes and operators too.
Repeating them only between shards would have left a cluster of one shard without any copy.

**Cost.** One small file per revocation. A node has no file for a revocation that an earlier release logged, or that it skipped with a snapshot, so the runbook also has members submit theirs again.

**Tests.** `DisasterRecoveryIT.lateSurvivorMovesItsBranchAsideAndARevocationStays` and `CrossShardRelayTest.sendsRevocationsOnceToAShardThatARecoveryRestarts`.
