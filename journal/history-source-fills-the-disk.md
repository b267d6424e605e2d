# One lying history source filled an honest node's disk

**Found by** an independent tester (a model), on real processes.

**Symptom.** A backfill of 10 MiB took 63 to 176 MiB and ended with a full disk.

**Cause.** The liar offered a segment start for every block, and padded each snapshot's configuration deltas with empty runs. The node stored those bytes in each segment and its index.

**Fix.** A node stores its own encoding of the verified state, also of a snapshot from which it continues.
A surcharge for each start was built and dropped: its test passed without it, because the scheduler's minimum charge already gives the other peers their turns.

**Test.** `HistoryServiceTest.storesNoPaddingOfAPeersSnapshot`.

**Cost.** One more encoding of each fetched snapshot.
