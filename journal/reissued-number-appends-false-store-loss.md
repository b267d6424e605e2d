# A gateway with another gateway's earlier client number appended a false `store_lost`

**Found by.** An independent tester (a model), in 2 of 2 runs.

**How it showed.** After an admin key rotation, two gateways of one member got new credentials with their numbers swapped. Each appended a `store_lost` gap entry, although both stores
were intact.

**Cause.** `ShardQueue.continuesLog` found entries of the new or the earlier producer that this store did not know. A store that is restored from before its own change of number finds the
same, and the log did not show which store wrote an entry.

**Fix.** Each queue has a random `StoreTag`, which starts all its session nonces, and which a backup keeps. After a change of producer with unknown entries, `LaterVersionSearch` reads the log from the
store's last entry on. It reports a loss only if a session of the two producers has this tag, or continues the stored session. A store without a tag accepts only entries from before its last one.

**Rejected.** Ignoring entries from before the rotation hides a real restore. A marker entry at each change would add entries that nobody sent, and a second path into the exactly-once numbering.

**Test.** `CredentialChangeIT.reportsNoLossIfAnotherGatewaysNumberIsReissued`, in both directions. `GatewayStoreIT.reportsARestored*` show that real restores are still reported.

**Cost.** Two copies of one store draw the same nonce with a probability of 2^-40, not 2^-64. The queue waits for the search, so beyond a million entries, or on a pruned range, the gateway reports the doubt.
An empty data directory under a used number is exactly what a lost store looks like, and is still reported.
