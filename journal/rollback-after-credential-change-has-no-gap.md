# A restore that undid a change of credential left no gap entry

**Found by.** An independent tester (a model).

**How it showed.** The data directory was copied, `client` or `stream` was changed, and later both were rolled back. File records were saved twice without `store_lost`.

**Cause.** The store compared only its own producers with the log, and its later version had appended as others.

**Fix.** After each start, `RollbackCheck` lists the member's other spool producers, and reads the first entry of each that the store does not know. If that begins a session with the store's tag, a later version wrote it.
`ListProducers` now has pages, since each change of credential adds two producers.

**Test.** `GatewayStoreIT.reportsARestoredCopyThatReturnsToItsEarlierProducer`.

**Cost.** One query per other producer, spool and shard at each start, beside the delivery. A copy of an earlier release has no tag. A pruned entry, or an earlier session of another gateway, hides the tag too.
Reporting those doubts would give a false gap entry to each member with two gateways.
