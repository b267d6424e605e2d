# `verify log` failed beside `prune`

An independent tester (a model) found it on real processes.

- **Symptom:** A segment that "was removed during verification" was `INVALID_SEGMENT`, although the given archive held it.
- **Cause:** A listed file that was gone counted as invalid.
- **Fix:** Coverage decides. If there is a gap, the paths are listed again for segments that fill it, and for markers and records.
- **Test:** `AuditTest.findsASegmentThatIsArchivedAndPrunedAfterTheListing`.
- **Cost:** A second listing for a log with a gap.
