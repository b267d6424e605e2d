# A long configuration chain stopped the shard

**Found by** an independent tester (a model). After 44 configurations of 0.77 MiB, a returning node's snapshot request failed every peer's replica, and a
restarted node refused its own `configurations.json`. With 45 members an estimated 750 epochs reached the first limit.

**Cause.** Every snapshot held the whole chain in full. It is copied into messages (33 MiB), segment and index records (64 MiB), and JSON files (128 MiB),
and nothing bounded it.

**Options.**

- Encode each configuration as a difference from its predecessor. Chosen.
- Send configurations between nodes one by one, and snapshots without them. That fixes the messages only.
- Store them once per data directory and archive. That removes the bound, but a segment or proof no longer verifies from genesis alone.

**Fix.** Snapshots, notes and JSON files carry `Successors`, which is written as deltas once the full form exceeds 1 MiB. Deltas are decoded one at a time
as they are verified, because a few bytes from a liar could otherwise expand to gigabytes. In memory, epochs share their unchanged elements.

Verifying from genesis takes a quorum's signatures for each epoch, so a bound remains. `configuration` and the nodes' admission refuse the change that
would take the deltas beyond 12 MiB; the shard goes on. That is no ledger rule, so every existing log stays valid.

**Cost.** A cluster of 45 members can change its configuration an estimated 3,000 to 4,000 times, at 3 to 4 KB each, and then not even rotate a key.
Once a chain exceeds 1 MiB, an estimated 23 epochs of 45 members, older releases and verifiers cannot read its new files. Verifying a segment still takes
time in proportion to the number of epochs; thousands of epochs were not run.

**Test.** `LongChainTest` and `VerifierAgreementIT.bothReadALongConfigurationChainFromEveryKindOfFile`.
