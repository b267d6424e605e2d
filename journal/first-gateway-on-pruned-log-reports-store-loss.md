# A member's first gateway on a pruned log reported a lost store

**Found by.** The developers (models).

**Cause.** The search for earlier records of a new source cannot read pruned entries, and took that for a loss. It needs them if its node lacks their index, or
if another member has used the same plaintext key.

**Fix.** The shard's state keeps its producers. On a pruned log the gateway asks f+1 nodes for them (`Request.ListProducers`), and reports nothing if the member never had another spool.

**Test.** `CredentialChangeIT.findsTheReceiptsOfPrunedEntries`.

**A replacement member** still got the gap entry, because the list has its predecessor's producers. `PredecessorSearch` now looks for a readable entry from before the member joined, by bisection. If there
is one, all pruned entries are the predecessor's, and the search starts there (`GatewayEpochIT.aNewcomerReportsNoLossForItsPredecessorsEntries`).

**A member's second gateway** still got it if another member had used the same plaintext key. An earlier version of this entry argued that no query could decide that, because the index of keys has no producer.
That was wrong: the index of a pruned segment also has the producer of each bundle. `Request.FindProducerKey` joins the two tables on the node. Joining them in the gateway with `FindKey` and `FindLeaf` was rejected, since it
takes a bisection for each entry of the other member. The answer has no proof, so it comes from the nodes that an index lookup trusts (`CredentialChangeIT.reportsNoLossForANewSourceIfAnotherGatewaysEntriesArePruned`).

**Still open,** for a replacement member if no entry from before its join is readable (`GatewayEpochIT.aNewcomerReportsNoLossIfEveryEntryBeforeItsJoinIsPruned`): the index names the producer, which both members share, and no
request gives the epoch of a pruned entry. The gateway also reports the doubt if the nodes lack the index, since silence would hide real losses.

**Cost.** Two request types.
