# The rsyslog recipe dropped a damaged line of its spool without a gap entry

**Found by.** A lead of an independent tester (a model).

**Cause.** The program logged a line with a wrong checksum only locally, and then deleted its file.

**Fix.** It sends the RELP command `gap` for such a file, and deletes the file after the receipt of the gap entry. A file's name has [the start of the period](rsyslog-gap-starts-after-damaged-message.md).
A write that fails, as on a full disk, is truncated away, so that its retry causes no gap entry. Breaking the session was rejected: that period starts with the connection, after the outage in which the line was spooled.

**Test.** `ShipperRecipesIT.rsyslogReportsADamagedLineOfItsSpool`.

**Cost.** One RELP command. A file that is deleted, or cut at the end of a line, still goes unnoticed.
