# `audit` counted a file server's snapshot as a copy

An independent tester (a model) found it on real processes.

- **Symptom:** An archive that had lost a segment passed, because `.snapshot` at its mount point still showed it.
- **Cause:** Both verifiers descended into every directory.
- **Fix:** They, and the listing of an archive, skip subdirectories whose names start with `.`, `~`, `#`, `@` or `$`. Such a directory can
  still be given as a path.
- **Test:** `RetentionPolicyIT.neitherVerifierCountsTheSnapshotOfAFileServer`.
- **Cost:** None.
