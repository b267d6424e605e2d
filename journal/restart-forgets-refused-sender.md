# A restart dropped the pending gap entry of a refused sender

**Found by.** An independent tester (a model). 48 of 50 lost messages were outside every gap entry.

**Cause.** Refusals were kept in memory for up to 15 minutes, and the first period started at the last attempt.

**Fix.** `PendingGaps` stores the start of the first unreported attempt.

**Test.** `SyslogGapsIT.keepsARefusalThroughAnotherSendersSuccessAndItsPeriodThroughARestart`.

**Cost.** None measured.
