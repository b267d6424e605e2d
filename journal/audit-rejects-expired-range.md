# `audit` rejected an expired range

An independent tester (a model) found it on real processes.

- **Symptom:** A copy that also held the first segment had a `MISSING_SEGMENT` inside a valid record.
- **Cause:** Only a gap from height 0 was excused, in both verifiers.
- **Fix:** A record excuses every gap up to its checkpoint.
- **Test:** `RetentionIT.bothVerifiersExcuseAnExpiredGapAfterTheFirstSegment`.
- **Cost:** None.
