# `archive` confirmed another cluster's log

An independent tester (a model) found it on real processes.

- **Symptom:** It printed "holds every entry before index 500" for a log of 200, and added its segment to the foreign archive.
- **Cause:** A `.verified` marker names no log, and chains were compared only at the ends of segments.
- **Fix:** A marker counts only if its last checkpoint is the node's, the start of a counted segment, or the end of an index of this origin. A header inside a longer segment is compared through that segment's index. A location with only foreign segments is refused unchanged. Hashing the origin into the marker was rejected: it would invalidate existing markers, and so need every segment back from cold storage.
- **Test:** `ArchiveVerdictIT.anotherClustersArchiveIsRefusedUnchanged` and `aForkInsideALongerArchivedSegmentIsNotArchived`.
- **Cost:** A few index reads in a shared archive.

An independent tester (a model) then tried the fix. `archive` exited with 3 if the newest archived index was in cold storage. The node's own index of that range is now asked first (`ArchiveVerdictIT.anArchiveInColdStorageIsExtendedWithoutReadingIt`).
