# Snapshots discarded the last honest copies of a saved entry

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With one liar of four, a short partition and one crash, an entry had a valid receipt and no honest node served it.

**Cause.** The liar completed the receipt privately, so its honest signers held the block as uncommitted. Each later installed a
snapshot above it, which dropped all uncommitted blocks. The safety argument covered the order of blocks, not who holds them.

**Fix.** Sealing before a snapshot links the open segment into `retained/`, also when recovery finishes that seal after a crash.
Gaps fill downwards, so they shrink to the highest block that no honest log holds. Its signers then find it by hash, seal it, and
serve it. The link goes once the log covers its heights. If every peer has pruned the range above that block, the bytes stay in
`retained/` but are served only after those segments are copied back.

**Rejected.** Refusing snapshots or votes until the gap is filled stops a shard for good once peers have pruned. A separate file
of the pending blocks needs free space, and the old root's snapshot, which the store does not always have. Neither was built.

**Test.** `HistoryServiceTest.fillsAGapFromBlocksThatWereUncommittedAtTheSnapshot`. The simulator's `DurabilityChecker` counts the
holders of every receipted block at each receipt and snapshot, on a model of the store. The real-process checker already requires
each member's final log to be unbroken and to hold its receipts; no schedule of it had this fault.

**Cost.** A hard link and a directory sync per snapshot. One segment's space stays in use while its gap is open.
