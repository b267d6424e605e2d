# A gap hid the intact entries before it

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A node that was the only holder of old entries refused them, because its peers had pruned a later gap.

**Cause.** Proofs against the newest checkpoint need the roots of subtrees that end in the gap.

**Fix.** A peer that has pruned the gap answers with the inclusion proof of the leaf before it, which holds exactly those roots.
The node verifies it against its own checkpoint.

**Test.** `HistoryServiceTest.provesTheEntriesBeforeAGapThatPeersHavePruned`.

**Cost.** The hashes are kept in memory, and fetched again after a restart. A peer that has expired the gap cannot supply them.
