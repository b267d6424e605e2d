# A gateway with another gateway's earlier client number appends a false `store_lost`

**Open.** No fix was built.

**Found by.** An independent tester (a model), in 2 of 2 runs.

**How it showed.** After an admin key rotation, two gateways of one member got new credentials with their numbers swapped. Each appended a `store_lost` gap entry, although both stores
were intact. With their earlier numbers, neither did.

**Cause.** A producer's id has the client number, but not the key that issued it. `ShardQueue.continuesLog` finds entries of the new producer that this store does not know, which is also
what a restored store looks like.

**Option, not tried.** Ignore a producer whose last entry precedes the rotation. That alone would hide a real loss: a store that is restored from before a change of its own number, and then
gets that number after a rotation. Until the log shows which store wrote an entry, the gateway reports the doubt. `docs/gateway.md` tells operators not to reuse a number.

**Test.** `CredentialChangeIT.reportsNoLossIfAnotherGatewaysNumberIsReissued`, an expected failure. It shows one direction of the swap.
