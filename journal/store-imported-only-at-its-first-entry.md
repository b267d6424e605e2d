# A restored, replaced or re-credentialed gateway saved a retry again

**Found by** an independent tester (a model), in four cases: a restored data directory, a replacement that was declared additional, a pair whose credential changed, and a gateway
of a pair that lost its directory and appended no gap entry. A pair also repeated any retry after 10 minutes, with a wrong clock, or under a new token.

**Cause.** Each situation had its own condition for reading the other gateways' entries: only before entry 0, only without `--additional`, only the current producer. The
start of that read came from the wall clock. A pair skipped the continuity check altogether, because its peer's entries look like a later version's.

**Fix.** One rule: a numbering that does not continue the store's last entry imports from all the member's gateway producers, and does so again before its first entry if it was idle.

- The import starts at the last index that the store knows. Before the last 10 minutes it is bounded by a million entries and 30 s, because requests wait for it. A pair that
  leaves entries out appends `possible_duplicate`. Within one process a pair skips nothing, whatever its clock says.
- It downloads only the member's own data.
- A pair tells its own lost entries from the peer's by the session: one that starts with the store's tag, or continues its last leaf. An undeclared empty directory is checked like any other.
- A salt depends on the caller's token. For `retention_days` after a token changes, each entry also stores the salt that the replaced token gives (`ReplacedTokens`). Salting by the
  caller's name was rejected: any holder of the tag secret could then test guesses of a record, and a pair on adjacent releases would disagree.

**Cost.** One more row per entry after a change of token. An additional gateway now reads 10 minutes of each shard before its first keyed request, and so does any gateway after a change of its credential.

**What remains.** A new store that never had the earlier token cannot compute its salts. A plaintext entry has no salt, so such a gateway has only its `store_lost` entry. A request that one gateway of a pair has spooled under the old credential, and
the other saves under the new one, is saved twice: a node may hold the first, and only a shared producer makes it conflict.

**Tests.** `GatewayFailoverIT.restoredAndAdditionalStoresRecognizeARetry`, `gatewayOfAPairReportsItsRestoredAndItsLostStore` and `standbyRecognizesAnOldRetryUnderANewCredentialAndToken`.
