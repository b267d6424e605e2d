# A failed read made a newcomer's gateway append a false `store_lost`

**Found by.** A lead of an independent tester (a model).

**How it showed.** With a client whose reads time out, a spool of a replacement member requested the gap entry. It was not reproduced with separate processes, where the shard must fail between two queries.

**Cause.** `ShardQueue.isUnusedByThisMember` reads the producer's last entry to see whether the predecessor wrote it, and took any error for a no.

**Fix.** Only pruning is permanent. After any other error the queue retries.

**Test.** `GatewayEpochIT.aNewcomerReportsNoLossForItsPredecessorsEntries`.

**Cost.** The queue delivers nothing until that read succeeds.
