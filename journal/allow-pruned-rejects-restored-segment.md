# `--allow-pruned` failed after one segment was restored

An independent tester (a model) found it on real processes.

- **Symptom:** The pruned range after it was a `MISSING_SEGMENT`.
- **Cause:** Only a gap from height 0 counted as pruned.
- **Fix:** Every gap up to the highest marker does, and the verdict names the end of the last one.
- **Test:** `AuditTest.acceptsPrunedRangesAroundARestoredSegment`.
- **Cost:** None.
