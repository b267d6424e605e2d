# The gap entry for a damaged rsyslog message started after that message

**Found by.** A lead of an independent tester (a model).

**How it showed.** The time in the header of the damaged message was before `from_millis` of its `record_torn` entry.

**Cause.** The period started when the program began the spool file. A message waits in rsyslog's memory before that, on a full disk for any time.

**Fix.** The template passes the time at which rsyslog received each message, and a file's name has the earliest of its messages.

**Test.** `ShipperRecipesIT.rsyslogReportsADamagedLineOfItsSpool` now also expects the period to cover the message's own time.

**Cost.** None.
