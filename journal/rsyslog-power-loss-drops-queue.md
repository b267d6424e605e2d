# A power loss dropped rsyslog's queued messages

**Found by.** An independent tester (a model). All 1,000 messages since the last write-back were lost, with no gap entry.

**Cause.** The recipe never synced the disk queue.

**Fix.** `queue.syncQueueFiles="on"` with a checkpoint for each message; the script then lost none. A ruleset with a memory queue keeps the syncs from
delaying the host's other logs, and a stop waits until it is empty.

**Test.** `ShipperRecipesIT.rsyslogKeepsItsQueueThroughAPowerLoss`.

**Cost.** Throughput. In one run each of 1,000 messages to a mock RELP server, on a heavily loaded shared disk: 158 messages/s with both settings, 575
with only the checkpoints, and 931 with only the syncs. Each faster variant leaves one of the two losses. A crash loses the part of a burst that is
still in memory, with a gap entry if that process had connected.

The recipe has since [replaced `omrelp` and its disk queue](rsyslog-stop-during-outage-loses-messages.md).
