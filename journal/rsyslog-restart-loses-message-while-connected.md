# A restart of a busy rsyslog lost a message with no gap entry

**Found by.** An independent tester (a model). SIGTERM during a burst lost one message in 12 of 20 restarts.

**Cause.** rsyslog cancels its worker and deletes that worker's message from the queue. The gateway assumed that a sender with ids repeats everything
unacknowledged.

**Fix.** `queue.timeoutShutdown` lets a short backlog drain; the tester's script then lost 0 of 18,001. It is not enough alone: against a slow RELP
server, two restarts lost 2 of 1,000 with and without it. So the template also names the rsyslog process, and `SyslogSessions` stores each open
session. If another process follows a session that did not close, or none within 2 minutes, a `connection_broken` gap entry covers the time since the
first process connected. A gap entry for every broken session was rejected, because each gateway restart and network fault would report days in which
nothing was lost.

**Test.** `SyslogGapsIT.coversARelpSessionOnlyIfAnotherProcessReplacesIt`, `ShipperRecipesIT.idleRsyslogResendsAndItsKillHasAGapEntry`.

**Cost.** A stop of rsyslog takes up to 5 s longer. Senders need the new recipe, after the gateway is upgraded.

The recipe has since [replaced `omrelp` and its disk queue](rsyslog-stop-during-outage-loses-messages.md).
