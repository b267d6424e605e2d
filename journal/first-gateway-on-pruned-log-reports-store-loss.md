# A member's first gateway on a pruned log reported a lost store

**Found by.** The developers (models).

**Cause.** The search for earlier records of a new source cannot read pruned entries, and took that for a loss. It needs them if its node lacks their index, or
if another member has used the same plaintext key.

**Fix.** The shard's state keeps its producers. On a pruned log the gateway asks f+1 nodes for them (`Request.ListProducers`), and reports nothing if the member never had another spool.

**Test.** `CredentialChangeIT.findsTheReceiptsOfPrunedEntries`.

**A replacement member** still got the gap entry, because the list has its predecessor's producers. `PredecessorSearch` now looks for a readable entry from before the member joined, by bisection. If there
is one, all pruned entries are the predecessor's, and the search starts there (`GatewayEpochIT.aNewcomerReportsNoLossForItsPredecessorsEntries`).

**Still open,** if the log is pruned beyond the join and the list has another spool: `reportsNoLossForANewSourceIfAnotherGatewaysEntriesArePruned` is expected to fail.
No query to the nodes can decide it. Take two histories in which that spool and another member each append one entry, and swap the two keys. The index of keys has no producer, and the state has no keys.
After pruning, the nodes' data differs only in positions, times and hashes, none of which the new gateway can relate to a producer. One history needs the gap entry and the other does not. Only an archive
has the difference, and the gateway has no access to one. It reports the doubt, since silence would hide real losses.

**Cost.** One request type.
