# `audit --until` reported a false cut tail

An independent tester (a model) found it on real processes.

- **Symptom:** After an outage of one shard, an intact archive had a `CUT_TAIL` for an anchor logged after `--until`.
- **Cause:** Log time, a lower bound, was taken for the time of logging.
- **Fix:** An anchor is required only if two later windows of its shard have log times up to `--until`.
- **Test:** `AuditTest.anAnchorIsRequiredOnlyIfTwoLaterWindowsBeganInTheAuditedPeriod`.
- **Cost:** With `--until`, the anchors of a shard's last two windows give only a warning.
