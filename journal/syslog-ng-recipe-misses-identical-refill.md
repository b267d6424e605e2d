# The syslog-ng recipe missed a file that was refilled identically between two polls

**Found by.** The project's own limits, in `docs/gateway.md`.

**How it showed.** A file was truncated, and got the same lines and one more before the next poll. Only that last line was shipped.

**Cause.** The recipe detected a truncation by the hash of the last line that it sent and the 4 KiB before it. Inode, size, content and inotify events equal those of an append.

**Fix.** The program maps the file's first page privately, and inverts its first bytes. Linux discards even such a private copy when the file is truncated, so the original bytes reappear. That needs no
timing, and works while the program is blocked. System calls access the page, because a plain access to an empty file's mapping would raise `SIGBUS`.

**Test.** `ShipperRecipesIT.syslogNgsProgramShipsAFileThatIsRefilledIdentically`.

**Cost.** A file that is rewritten from a truncation with its old lines is now always shipped again, not only if a poll saw it empty.

**Still open, with no possible fix:** the same while the program is not running (`syslogNgsProgramShipsAFileThatIsRefilledIdenticallyWhileItIsStopped`). Only the file remains then, and appending the last
line alone gives the same file. A rotated copy is no evidence either, since a copy without a truncation leaves the same two files. Shipping the file again would repeat every line at each start.

**Also open,** found by an independent tester (a model): a truncation that keeps the file's start (`syslogNgsProgramShipsAnIdenticalRefillAfterAPartialTruncation`). Linux discards only pages wholly beyond the new size,
so a truncation within the last page leaves no trace. A marker in the last page would show the deeper ones; that was not tried.
