# The syslog-ng recipe missed a file that was refilled identically between two polls

**Found by.** The project's own limits, in `docs/gateway.md`.

**How it showed.** A file was truncated, and got the same lines and one more before the next poll. Only that last line was shipped.

**Cause.** The recipe detected a truncation by the hash of the last line that it sent and the 4 KiB before it. Inode, size, content and inotify events equal those of an append.

**Fix.** The program maps the file's first page privately, and inverts its first bytes. Linux discards even such a private copy when the file is truncated, so the original bytes reappear. That needs no
timing, and works while the program is blocked. System calls access the page, because a plain access to an empty file's mapping would raise `SIGBUS`.

**Test.** `ShipperRecipesIT.syslogNgsProgramShipsAFileThatIsRefilledIdentically`.

**Cost.** A file that is rewritten from a truncation with its old lines is now always shipped again, not only if a poll saw it empty.

**A truncation that keeps the file's start,** found by an independent tester (a model). Linux discards only the pages wholly beyond the new size, so the marker is now in the page of the last shipped byte.
A truncation that removes only unshipped bytes never discards that page. Rotated files keep their marker, and a renamed file no longer takes the seed that is meant for a copy, so a refill that is renamed before
the next poll is shipped too. Tests: `syslogNgsProgramShipsAnIdenticalRefillAfterAPartialTruncation`, `...ThatIsRenamedBeforeThePoll` and `syslogNgsProgramRepeatsNothingAfterATruncationOfUnshippedBytes`.

**While the program is stopped.** An earlier version of this entry called that impossible, because only the file remains. But a file has more than its bytes. The state now has the inode's generation, which shows a
replacement, and on ext4 the disk address of the last shipped byte, which a refill changes unless it gets the same block again. Other file systems can move a block when it is appended to, so their
addresses are not used. Test: `syslogNgsProgramShipsAFileOnExt4ThatIsRefilledOrReplacedWhileItIsStopped`. Cost: a file that is defragmented and written between its last shipped line and the next start is shipped again.

**Tried and rejected:** a block that `fallocate(FALLOC_FL_KEEP_SIZE)` reserves far beyond the end of the file. Every truncation frees it, also during a stop. One run of each case on ext4:

| Case | Reserved block freed | First block moved |
|---|---|---|
| Append | No | No |
| Truncation to 0 and refill, also with a sync between | Yes | Yes |
| Truncation of the last line and refill | Yes | No |
| The writer truncates its own unfinished line | Yes | No |
| An append fails on a full disk | Yes | No |

The last two are ordinary, and would save the whole file twice. It also needs write access to the log.

**Still open:** a truncation within the page of the last shipped byte (`syslogNgsProgramShipsAnIdenticalRefillWithinTheLastPage`), which in the table equals the two ordinary cases, and a refill during a stop without
a changed address (`syslogNgsProgramShipsAFileThatIsRefilledIdenticallyWhileItIsStopped`, on tmpfs). A changed modification time at an equal size would show some of those, but `touch` would then repeat the file.
