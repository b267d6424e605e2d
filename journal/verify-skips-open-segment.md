# `verify log` skipped an open segment

An independent tester (a model) found it on real processes.

- **Symptom:** After a node recovered from a lost open segment, its honest log had a `CUT_TAIL`, and passed with an altered entry.
- **Cause:** A sealed segment with the same first height was taken for the open one's new name.
- **Fix:** The open file is used for as long as it exists.
- **Test:** `AuditTest.verifiesAnOpenSegmentThatStartsWithASealedOne`.
- **Cost:** None.
