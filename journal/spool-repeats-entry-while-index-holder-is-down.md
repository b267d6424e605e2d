# A spool repeated an entry while the only node with its index was down

**Found by.** An independent tester (a model), in the fix of [the stall after an expiry](gateway-stalls-after-history-is-dropped.md).

**How it showed.** Three members had expired an idempotent request's entry, and the fourth kept it but was stopped. The gateway saved it again, with `store_lost`.

**Cause.** `HistorySearch` ends once all but `f` members lack a part of the log, which suits a read. The spool took that for a proof that no receipt can come.

**Fix.** `isEntryIndexed` returns false only if every member says that it lacks the index.

**Test.** `ReadTest.entryIsUnindexedOnlyIfEveryNodeSaysSo`.

**Cost.** That shard's spool waits until the node returns or is replaced. The recovery of an ended credential's receipts still continues without `f` silent nodes, with `store_lost`.
