# The earlier rsyslog recipe loses a message in a shard outage

Found by an independent tester (a model). Not fixed.

rsyslog with the RELP recipe of 95175ef4, which has ids but no `process=`, was restarted with SIGTERM while the shard had no quorum.
Message 129 of 300 was lost without a gap entry, in both runs. Nothing was lost without the restart, or on 95175ef4.

Acknowledgements now wait for receipts, so rsyslog's window of 128 fills, and a stop drops the message that waits for it.
`RelpReceiver` marks a session with ids and no process id as `RELIABLE`, and `SyslogSessions.recordUncleanEnd` ignores that state.
An untested fix is to report such a session if it ends with pending responses. Until then, senders need the current recipe.
