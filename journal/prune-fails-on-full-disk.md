# `prune` freed nothing on a full disk

An independent tester (a model) found it on real processes.

- **Symptom:** It exited with 3, "No space left on device", and the node stayed down.
- **Cause:** It wrote the marker or expiry record before deleting, and copied each segment to the temporary directory.
- **Fix:** If that write fails, it is repeated after the deletion. Copies are compared as a stream or verified in place, and indexes are uploaded from memory. `archive` goes on if it cannot write its seal request. Only S3 still needs temporary space, for an expiry record or a copy that differs from the segment.
- **Test:** `ArchivingTest.pruningNeedsNoFreeSpace`.
- **Cost:** After a crash between the two steps, the node fetches that segment again.
