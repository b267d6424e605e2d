# A member's first gateway on a pruned log reported a lost store

**Found by.** The developers (models).

**Cause.** The search for earlier records of a new source cannot read pruned entries, and took that for a loss. It needs them if its node lacks their index, or
if another member has used the same plaintext key.

**Fix.** The shard's state keeps its producers. On a pruned log the gateway asks f+1 nodes for them (`Request.ListProducers`), and reports nothing if the member never had another spool.

**Test.** `CredentialChangeIT.findsTheReceiptsOfPrunedEntries`.

**Still open.** If the member or its predecessor had another spool, only the pruned entries show whether it saved this source. Nodes no longer have them, and the gateway has no access to an
archive. It reports the doubt, since silence would hide real losses. `reportsNoLossForANewSourceIfAnotherGatewaysEntriesArePruned` is expected to fail.

**Cost.** One request type.
