# A failed index write moved an intact segment to `damaged/`

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a nearly full disk, a damaged index cost the node the last online copy of its segment.

**Cause.** The scrubber took every `IOException` for damage, including a failed write and a failed `open`.

**Fix.** Only a missing file, or content that fails a check, is damage. Other errors are retried. Repair also reads `damaged/`, so
intact blocks return from there.

**Test.** `DiskFaultTest.failedIndexWriteIsNotDamageOfTheSegment`.

**Cost.** None.
