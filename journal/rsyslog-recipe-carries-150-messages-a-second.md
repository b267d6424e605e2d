# The synced rsyslog recipe carried 150 messages a second

**Found by.** The developers (models), when a test with 15,000 messages needed its queue on tmpfs.

**Cause.** rsyslog's disk queue has no group commit. `strace` counted about 4 syncs and 2 renames for each message. Dropping the syncs or the checkpoints
[loses messages](rsyslog-power-loss-drops-queue.md).

**Fix.** The [recipe's own spool](rsyslog-stop-during-outage-loses-messages.md) syncs twice per batch of up to 1,000. Messages of 500 bytes to a real gateway, with
4 nodes on 3 cores at a load average of 75 to 105:

| Recipe | Messages/s |
|---|---|
| 95175ef4, unsynced | 1,793 |
| Synced disk queue, partly under `strace` | 102 |
| A spool in SQLite, two runs | 2,565 and 3,997 |
| Now, two later runs at a load average of about 70 | 1,860 and 2,898 |

**Test.** `GatewaySourcesIT.savesEachMessageOfRsyslogOnceThroughRestartsAndKills` has its queue on the disk again.

**Cost.** None besides that of the spool.
