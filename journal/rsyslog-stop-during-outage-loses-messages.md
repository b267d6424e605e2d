# Stopping rsyslog during a gateway outage lost messages

**Found by.** The developers (models). With a paused and then killed gateway, a restart of rsyslog lost 129 messages. An independent tester (a model) later
showed that one SIGKILL can also corrupt rsyslog's disk queue.

**Cause.** `omrelp` removes a message from the disk queue when it sends it, and keeps its window of 128 only in memory. No setting ties the removal to the
acknowledgement; a window of 1 still holds one message only in memory.

**Fix.** The first fix only added [a gap entry](rsyslog-restart-loses-message-while-connected.md). The recipe now uses neither `omrelp` nor the disk queue. An `omprog`
program syncs each batch to a spool file, sends it over RELP, and deletes it after its acknowledgement. It keeps its process id across a clean stop, which therefore needs no gap entry.

Three details failed at first. `omprog` keeps the quotes of an argument, so they are inside Python comments. Without `confirmMessages`, a program that cannot start
loses what rsyslog writes to its pipe. `omprog` starts the program only for a message, so `processInternalMessages` supplies one at each start.

An independent tester (a model) broke the first version twice. Its spool was SQLite, whose `DELETE` needs free space, so a backlog that filled the disk never drained; deleting a file needs none.
And Debian's logrotate hook sends SIGHUP to the whole unit, which ended the program; it now ignores that. Messages also passed through a variable, which drops zero bytes; they are now JSON-escaped instead.

**Test.** `ShipperRecipesIT.rsyslogKeepsItsUnacknowledgedMessagesThroughAStop`, which also sends SIGHUP, and `rsyslogDrainsItsSpoolOnAFullDisk`.

**Cost.** The sender needs Python 3.9, and the recipe is about 80 lines longer. It needs no mark messages any more.
