# `read` omitted a lost last segment

An independent tester (a model) found it on real processes.

- **Symptom:** `read` printed 200 of 300 entries and exited with 0, although the index of the lost segment remained.
- **Cause:** Only `lookup` compared the segments with the indexes.
- **Fix:** Every query that passes the head calls `ArchivedShard.checkTail`.
- **Test:** `ArchiveQueryIT.aReadFailsAtALostLastSegment`.
- **Cost:** None.
