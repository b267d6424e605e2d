# The earlier rsyslog recipe lost a message in a shard outage, with no gap entry

**Found by.** An independent tester (a model). rsyslog with the recipe of 95175ef4, which has ids but no `process=`, was restarted while the shard had
no quorum. Message 129 of 300 was lost in both runs.

**Cause.** Acknowledgements now wait for receipts, so the window of 128 fills, and a stop drops the message that waits for it. The gateway assumed that a
sender with ids and no process id keeps every unacknowledged message.

**Fix.** That assumption and its session state are gone. Such a session gets the gap entries of plain syslog. Reporting only sessions with pending responses
was rejected, because a message in a socket buffer has none. Acknowledging from the spool again would avoid this loss, but
[lose a whole backlog with the gateway's disk](relp-acknowledged-before-receipt.md). The [current recipe](rsyslog-stop-during-outage-loses-messages.md) loses nothing.

**Test.** `GatewaySourcesIT.reportsARelpSessionWithoutAProcessIdThatBreaksBeforeAnAcknowledgement`, `ShipperRecipesIT.aKillOfRsyslogWithItsBuiltinActionHasAGapEntry`.

**Cost.** The earlier recipe still loses that message. Each restart of the gateway and each broken connection gives its senders a gap entry from the connection's start.
