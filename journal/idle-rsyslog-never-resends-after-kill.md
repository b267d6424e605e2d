# An idle rsyslog never resent after a kill of the gateway

**Found by.** An independent tester (a model). 10 of 20 messages were unsaved 100 s after the restart.

**Cause.** `omrelp` notices a broken session only when it sends.

**Fix.** The recipe loads `immark`. It needs `use.syslogCall="off"`: without that, the marks go to the system's log socket and may never reach the
action, which the new test showed.

**Test.** `ShipperRecipesIT.idleRsyslogResendsAndItsKillHasAGapEntry`.

**Cost.** 4,320 entries a day for each sender. The marks reach its other logs too.

The recipe has since [replaced `omrelp` and its disk queue](rsyslog-stop-during-outage-loses-messages.md).
