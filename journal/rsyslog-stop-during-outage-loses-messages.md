# Stopping rsyslog during a gateway outage lost messages

**Found by.** The developers (models). The project's own limits listed it. With a paused and then killed gateway, a restart of rsyslog loses 129
messages, which can be older than the `not_watching` gap entry.

**Cause.** `omrelp` removes a message from the disk queue when it sends it, and keeps its window of 128 only in memory.

**Fix.** No setting ties the removal to the acknowledgement; a window of 1 would still hold a message only in memory, and allow one message per
receipt latency. The loss now has the gap entry of
[rsyslog-restart-loses-message-while-connected.md](rsyslog-restart-loses-message-while-connected.md), also across a restart of the gateway. In the run
above it covered all 129. An rsyslog that had not connected since its start lost 0 of 1,000 in two restarts.

**Test.** `SyslogGapsIT.coversARelpSessionOnlyIfAnotherProcessReplacesIt`.

**Cost.** The messages are still lost.
