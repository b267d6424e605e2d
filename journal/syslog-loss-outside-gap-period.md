# Plain syslog messages were lost before the restart's gap period

**Found by.** An independent tester (a model). 279 messages that a full spool had left in socket buffers were lost 37 s before the only gap entry.

**Cause.** The period started when the gateway stopped. Open connections, and gap entries that waited for room, were only in memory.

**Fix.** `SyslogSessions` stores the start of each connection, and `PendingGaps` that of each gap entry that is not spooled yet. A start appends both.

**Test.** `SyslogGapsIT.coversAPlainConnectionFromItsStartUntilItsSenderReconnects`.

**Cost.** A few small writes to the store for each connection. The period is as long as the connection was open.

The tester's script fills the spool to within 8,000 bytes of `spool_bytes`. Records now stop 1/32 earlier, at the [reserve for gap entries](full-spool-blocks-file-watching.md), so its port fills it up to that limit.
