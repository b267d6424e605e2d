# `/ready` was 200 for 10 s after a shard rejected the spool's credential

**Found by.** An independent tester (a model).

**Cause.** It knew only the rejections of unspooled appends, and stalls.

**Fix.** It reports a spool's rejection too.

**Test.** `LedgerVersionIT`, in `revokeRunningGateway`.

**Cost.** None.
