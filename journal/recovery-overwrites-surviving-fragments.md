# A restarted shard overwrote the last copy of lost entries

An independent tester (a model) found it on real processes.

- **Symptom:** All disks were lost, and the fragment stores reached further than the archive. The stores rebuilt 262 of 281 entries before
  the recovery, and 32 afterwards.
- **Cause:** The restarted shard uses the numbers of the lost ranges again. Nodes took the old files for damaged ones, and replaced them.
- **Fix:** When a node first finds a file of an earlier epoch than its certificate, it moves every such file to `lost-branches/` in its
  store or data directory. That comes before it holds any of them by name, which could have deleted full copies without a valid fragment.
- **Test:** `LostBranchRangesTest`.
- **Cost:** The moved files stay until an operator deletes them.
