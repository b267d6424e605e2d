# `prune` took the node's file for its copy

An independent tester (a model) found it on real processes.

- **Symptom:** With `data/segments` linked into the archive, `prune` deleted the only copy of 200 entries and exited with 0.
- **Cause:** The only check was that the archive's real path lies in no data directory.
- **Fix:** `archive` and `prune` compare the identity of the two files before they change anything, and `prune` again before each deletion. That covers links in both directions and bind mounts. A network or FUSE export of the data directory has other identities, and is not detected.
- **Test:** `ArchiveVerdictIT.theNodesOwnFileIsNoArchivedCopy`.
- **Cost:** An archive of hard links to the segments is refused.
