# A node that restarted without a quorum never sealed

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `archive` exited with 3 beside the running node, and again after its clean shutdown.

**Cause.** Sealing needs the snapshot at the committed height, and the store ignored the commit that the replica repeats at
start-up.

**Fix.** The store keeps that commit's snapshot, or the stored one if it is at the committed height.

**Test.** `DiskFaultTest.sealsAfterARestartWithoutANewCommit`.

**Cost.** None.
