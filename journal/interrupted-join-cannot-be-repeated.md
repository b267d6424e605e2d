# A failed `member join` could not be repeated

An independent tester (a model) found it on real processes.

- **Symptom:** `member join --new-cluster` failed on a full disk, and then refused because `node.toml` existed. Its node started as one
  with a lost disk, and with two such members the new cluster never began.
- **Cause:** `node.toml` was the sign of a finished join, but the data directory is created after it.
- **Fix:** The file `join.incomplete` exists while the command runs, and allows a repetition, which keeps the data directories that are done.
- **Test:** `CeremonyIT.onlyAFailedJoinCanBeRepeated`.
- **Cost:** None.
