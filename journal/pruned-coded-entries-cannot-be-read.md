# Pruned entries could not be read from their coded ranges

An independent tester (a model) found it on real processes.

- **Symptom:** With `keep_full_copies` and `prune` on all members, `read` and `lookup` refused entries whose fragments all members held.
- **Cause:** `LogHistory` took the index of a pruned segment for a full copy.
- **Fix:** A query that needs the pruned file runs on the held range. Queries that the index answers still need no peer.
- **Test:** `CodedHistoryTest.aPrunedSegmentIsReadFromItsCodedRanges`.
- **Cost:** None.
