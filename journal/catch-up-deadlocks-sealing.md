# A read deadlocked with sealing

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With small segments and slow renames, a node that served a peer never committed again.

**Cause.** A query held the catalog's read lock while it waited for the log writer. That waited for a sealer, which waited for the
write lock.

**Fix.** The query ends, waits without the lock, and runs again.

**Test.** `DiskFaultTest.readOfAnUnwrittenSegmentDoesNotBlockSealing`.

**Cost.** None.
