# `audit` called a lost segment in the middle of an archive expired

An independent tester (a model) found it on real processes.

- **Symptom:** An archive under a retention lost an old segment after its first. `audit` exited with 0, and the Go verifier with 1.
- **Cause:** The Java verifier excused any gap that was past its retention, and the Go verifier only the first.
- **Fix:** Both excuse a later gap only if the ledger has also expired its coded ranges, which happens beside a copy that keeps older
  segments. A first attempt made Go as lenient as Java, which was the wrong direction.
- **Test:** `RetentionPolicyIT.aRetentionExcusesNoSegmentThatIsLostAfterTheStart`.
- **Cost:** None.
- **Limit:** With coding, a lost segment whose ranges the quorum has expired still passes. The verdict names the entries before it as
  unread.
