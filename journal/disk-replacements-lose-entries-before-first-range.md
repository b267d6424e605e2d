# Two disk replacements lost the entries before the first coded range

An independent tester (a model) found it on real processes.

- **Symptom:** Two of four members had expired the start, so coding began after it. The other two replaced their disks in turn. Neither
  fetched the start, `status` showed nothing missing, and 931 of 931 entries were gone.
- **Cause:** `HistoryMaintenance` compared a gap only with the upper end of the coded history, in four places, each with its own bound.
- **Fix:** `CodedHistory.listIntervals` says whether a height is expired, uncoded, lost, certified or held. Fetching, deletion and `status`
  all use it. Range 0 comes from the catalog, so its start is known before it is held. The fetched segment ends at a checkpoint of range 0,
  the only one that the node can trust there, and starts where a peer's segment of the last uncoded height does.
- **Test:** `HistoryServiceTest.fetchesTheBlocksBeforeTheFirstCodedRange`, `ExpiredMembersTest.codingStartsAfterWhatMoreMembersHaveExpired`.
- **Cost:** A node with a new disk fetches the uncoded start even if its own member had expired it, as it does without coding, until the
  next `prune`.
