# The syslog-ng recipe skipped the lines of a preallocated file, and split a line after a hole

**Found by.** A lead of an independent tester (a model).

**How it showed.** In a file of 5 MiB of zero bytes, half a line was shipped with its padding, and no later line. After a hole, as `copytruncate` leaves under a writer without `O_APPEND`, a short line became two.

**Cause.** Zero bytes counted towards the line limit of 1 MiB, so each MiB of them was a line, and the position moved past them.

**Fix.** A line starts at its first nonzero byte, and zero bytes without data after them count as unwritten. The program reads a block twice, because a writer that overwrites zero bytes can overtake a read.

**Test.** `ShipperRecipesIT.syslogNgsProgramShipsEachLineOfAPreallocatedFileOnce` and `syslogNgsProgramShipsTheLinesAfterAHoleWhole`.

**Cost.** The second read, and a scan of the unwritten part at each poll.
