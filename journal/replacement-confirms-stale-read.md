# A newcomer confirmed a stale read

**Found by** an independent tester (a model). With one liar and two restarts during a replacement, a default read omitted an entry that had a receipt.

**Cause.** The newcomer was accepted under its predecessor's number in an epoch that did not name it, and answered without that member's lock.

**Fix.** The rule of [restart-during-replacement-stops-shard.md](restart-during-replacement-stops-shard.md). A newcomer that is accepted has a root in a later epoch,
so its answer confirms nothing in the earlier one. Requiring the signing key in `FreshnessCheck` was therefore not needed; it would also silence a node that only lacks a rotated key.
The case passed with this fix alone, before `submit` learned to refuse it.

**Test.** `PendingEpochTest.predecessorIsThePeerUntilTheShardActivatesTheEpoch`.
