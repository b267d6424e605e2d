# The syslog-ng recipe merged equal first lines, and skipped an unterminated last one

**Found by.** The developers (models), when they reviewed the recipe.

**Cause.** Ids depended only on a file's content, so two files that start alike looked like a copy. Every line needed a newline.

**Fix.** Each file has a seed in a synced state file. Only the first rotated file that starts like the live one inherits its seed, which is the copy of `copytruncate`. A rotated file's last
line is shipped after 60 s without a write. Detecting a truncation by the last 4 KiB alone failed on long lines with equal ends, so the check covers the whole last line too.
An independent tester (a model) found that a file which was created during a long pass lost its seed, since the listing from before that pass lacked it. Seeds now end only after two later listings.

**Test.** `ShipperRecipesIT.syslogNgSavesALineWithoutATimeThatStartsTwoFiles`, `syslogNgSavesTheUnterminatedLastLineOfARotatedFile` and `syslogNgsProgramKeepsTheIdsOfAFileThatAppearsDuringAPass`.

**Cost.** Any other copy is shipped again. The shipper syncs the log and its state for each block. A file that is truncated and refilled with the same bytes between two polls is
in the same state as one that was left alone, so no poller can ship it twice.
