# A crash of an rsyslog that had not reached the gateway since its start left no gap entry

**Found by.** An independent tester (a model).

**How it showed.** rsyslog was restarted cleanly, could not connect, and was killed under load. 5 messages were lost, with no gap entry.

**Cause.** The gateway noticed a crash only as the end of a session, and the clean stop had closed the last one.

**Fix.** The program keeps a marker file with rsyslog's start time until a clean stop. It reports each marker of an earlier run with the RELP command `crash`, and deletes it after the receipt of the gap entry.
That period also covers the messages that waited in memory from before the first connection.

**Test.** `ShipperRecipesIT.aKillOfRsyslogThatHasNotReachedTheGatewayHasAGapEntry`.

**Cost.** One RELP command. The crash of a connected rsyslog has two gap entries.
