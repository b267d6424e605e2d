# The syslog-ng recipe misses a file that is refilled identically between two polls

**Open.** No fix was built.

**Found by.** The project's own limits, in `docs/gateway.md`.

**How it showed.** A file is truncated, and gets the same lines and one more before the next poll. Only that last line is shipped.

**Cause.** The recipe detects a truncation by the hash of the last line that it sent and the 4 KiB before it.

**Why polling the file cannot fix it.** The same file results from appending only the last line: inode, size and content are equal, and both histories update its times. Shipping the
file again would repeat every line after each ordinary append. A fix needs evidence from outside the file, such as the copy that `copytruncate` makes; that was not tried. Rotation by
renaming is not affected.

**Test.** `ShipperRecipesIT.syslogNgsProgramShipsAFileThatIsRefilledIdentically`, an expected failure.
