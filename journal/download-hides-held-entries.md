# An expiry record hid segments that were present

An independent tester (a model) found it on real processes.

- **Symptom:** After a second `download` brought a record, `lookup` found 100 of the 200 entries in an auditor's complete copy.
- **Cause:** Queries applied the record to every index below it.
- **Fix:** A record only explains a gap. Queries use every segment, and the verdict names the expired runs that were skipped.
- **Test:** `RetentionIT.aCopyKeepsItsSegmentsBeforeAnExpiredGapUsable`.
- **Cost:** None.
