# After a crash, rsyslog lost messages that arrived later

**Found by.** An independent tester (a model). Up to 83 of 1,800 messages sent after a SIGKILL and a restart were lost, with no gap entry.

**Cause.** Probably the stored queue positions, which were up to 100 messages old.

**Fix.** `queue.checkpointInterval="1"`. The script then lost 0 of 1,800, and each of its six kills had the gap entry of
[rsyslog-restart-loses-message-while-connected.md](rsyslog-restart-loses-message-while-connected.md).

**Test.** `ShipperRecipesIT.idleRsyslogResendsAndItsKillHasAGapEntry` for the gap entry. The loss depends on timing;
`ShipperRecipesIT.rsyslogKeepsItsQueueThroughAPowerLoss` needs the same checkpoints.

**Cost.** See [rsyslog-power-loss-drops-queue.md](rsyslog-power-loss-drops-queue.md).

The recipe has since [replaced `omrelp` and its disk queue](rsyslog-stop-during-outage-loses-messages.md).
