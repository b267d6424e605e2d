# `archive` uploaded expired entries again after a lost disk

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **Symptom:** After the entries before index 100 were expired and the node lost its disk, `archive` uploaded a segment of the indexes 0 to 299.
- **Cause:** The node fetches the log again into segments with other bounds, and `archive` skipped only those that the record covers completely.
- **Fix:** `archive` builds a segment from the START record of the archive's first unexpired segment and the node's later blocks, verifies it and uploads that. `prune` accepts it as the copy.
  Skipping the node's segment was rejected, since its end may be in no archive. If the archive has lost that first segment and so the START record, the whole segment is uploaded.
- **Same mistake:** `expire` said that entries "were expired" while an overlapping segment still held them. It now names that segment.
- **Tests:** `RetentionIT.aSegmentThatWasFetchedAgainIsArchivedWithoutItsExpiredEntries` and `anExpiryNamesTheEntriesThatAnOverlappingSegmentStillHolds`.
- **Cost:** One segment in the temporary directory, once per lost disk. The node keeps the expired entries of that segment until it prunes it, and undoing that pruning takes a restart.
