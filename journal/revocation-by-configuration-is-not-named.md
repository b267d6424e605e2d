# The gateway did not name a revocation by configuration

**Found by.** An independent tester (a model).

**How it showed.** Its 503 responses described a stopped shard, and its log said nothing.

**Cause.** Nodes refuse such a client's connection, not its append, and the spool reported only refused appends.

**Fix.** The producer's last problem is part of the timeout, of the stall that `/ready` reports, and of a log line for each stall.

**Test.** `AppenderIT.namesTheReasonForWhichNoNodeAcceptsAConnection`.

**Cost.** None.
