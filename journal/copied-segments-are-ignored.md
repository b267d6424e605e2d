# A running node ignored segments copied into a gap

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a lost disk, segments from the archive were served only after a restart.

**Cause.** The catalog listed its buckets once, and cached each listing until its own next change.

**Fix.** Every search for gaps lists the directory again, and a failed fetch starts one.

**Test.** `DiskFaultTest.noticesASegmentThatIsCopiedIntoAGap`.

**Cost.** A copy is noticed at the next retry, within 5 minutes.
