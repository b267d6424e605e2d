# An idle syslog sender lost a message after the gap period

**Found by.** An independent tester (a model). A write 20 s after a restart of the gateway succeeded, and was lost.

**Cause.** The gateway ended the connection with a FIN, and the period at its own start.

**Fix.** Plain connections end with a reset unless the sender has closed them, so the write fails. A power loss or partition sends no reset, so a
second gap entry covers the time until the sender's next connection.

**Test.** `SyslogGapsIT.coversAPlainConnectionFromItsStartUntilItsSenderReconnects`.

**Cost.** Two gap entries for each broken connection.
