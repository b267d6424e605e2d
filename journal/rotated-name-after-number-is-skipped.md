# The rotated files of a name that ends in a number were skipped

**Found by.** An independent tester (a model).

**How it showed.** With the pattern `audit-01` and two rotations while the gateway was stopped, 50 of 150 records were never read.

**Cause.** One regular expression removed the longest suffix, `-01.1`, and only the rest was compared with the pattern.

**Fix.** Every split is compared. The syslog-ng recipe had the opposite mistake: it took `10.0.0.51` for a rotation of `10.0.0.5`. It now needs a separator after a digit.
At first it needed one after any name, and an independent tester (a model) lost 35 of 370 lines in `audit.jsonl20270109`. The gateway skipped such a name too, and now takes 8 digits for a date.

**Test.** `SourceDirectoryTest`, `ShipperRecipesIT.syslogNgsProgramSkipsAFileWhoseNumberContinuesWithoutASeparator` and `syslogNgsProgramShipsARotatedFileWhoseDateHasNoSeparator`.

**Cost.** One match for each separator in a name's suffix.
