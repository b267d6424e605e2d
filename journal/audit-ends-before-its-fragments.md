# `audit` passed after a part of its input

An independent tester (a model) found it on real processes.

- **Symptom:** Given only fragment stores, `audit` exited with 0 after 363 of 1,425 entries if a configuration had changed, and after two
  thirds if one range file was missing. `verify log` of one store passed without verifying an entry.
- **Cause:** `SegmentRebuilder` took configurations only from data directories. `ShardAudit` looked for gaps only before its newest segment,
  and `CodedDirectory` took the first absent file for the end.
- **Fix:** The rebuilder replays a range to learn its configurations. Each directory is verified past its holes, and the audit must reach
  the last header that any of them authenticates. That bound is read before the segments are listed, since a running node codes further
  ranges meanwhile. No segment can end after the last stored checkpoint, so the blocks after it count if they were rebuilt and match their
  headers, and the verdict names them. Collecting every member's checkpoints instead was rejected: it would verify up to 45 times the
  signatures.
- **Test:** `CodedAuditTest`.
- **Cost:** Exactly `k` stores of a running cluster can end at different ranges, and then need `--until` or `--allow-pruned`.
