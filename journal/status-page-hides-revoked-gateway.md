# The status page was healthy while a revoked gateway saved nothing

**Found by.** An independent tester (a model).

**How it showed.** Every append without an `Idempotency-Key` got 503, and neither the page nor `/ready` said so.

**Cause.** Both reported only the spools, which such appends bypass.

**Fix.** `AppendFailures` keeps the latest failure per shard, until a success or for a minute. The page shows it, and a rejection fails `/ready`.

**Test.** `LedgerVersionIT.upgradedLogEnforcesTheNewRulesAndPassesTheAudit`.

**Cost.** None.
