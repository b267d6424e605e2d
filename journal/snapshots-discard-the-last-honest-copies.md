# Snapshots discarded the last honest copies of a saved entry

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With one liar of four, a short partition and one crash, an entry had a valid receipt and no honest node served it.

**Cause.** The liar completed the receipt privately, so its honest signers held the block as uncommitted. Each later installed a
snapshot above it, which dropped all uncommitted blocks. The safety argument covered the order of blocks, not who holds them.

**Fix.** Sealing before a snapshot links the open segment into `retained/`, also when recovery finishes that seal after a crash.
Gaps fill downwards, so they shrink to the highest block that no honest log holds. Its signers then find it by hash, seal it, and
serve it. The link goes once the log covers its heights. If every peer has pruned the range above that block, the bytes stay in
`retained/` but are served only after those segments are copied back.

**Rejected.** Refusing snapshots or votes until the gap is filled stops a shard for good once peers have pruned. Copying the pending blocks before the install would make it wait for free space. Neither was built.

**Test.** `HistoryServiceTest.fillsAGapFromBlocksThatWereUncommittedAtTheSnapshot`. The simulator's `DurabilityChecker` counts the
holders of every receipted block at each receipt and snapshot, on a model of the store. The real-process checker already requires
each member's final log to be unbroken and to hold its receipts; no schedule of it had this fault.

**Cost.** A SNAPSHOT record, a hard link and a copy of the uncommitted blocks per snapshot.

**Regression.** A second tester (a model) read from the source that the link kept expired entries on the disk while a gap stayed open; only a unit test shows it. The store now records
the old root's snapshot, and rewrites the file from there once the log covers the rest: `DiskFaultTest.retainedFileKeepsOnlyTheBlocksThatTheLogLacks`.
