# The syslog-ng recipe lost lines at each rotation

**Found by.** An independent tester (a model). Four rotations left 514 of 570 lines under `copytruncate`, and 542 under `create` with a reload.

**Cause.** `file()` never reads a rotated file.

**Fix.** Reading rotated files needs an id that is the same in the copy. syslog-ng 3.38 has no macro for a line's position: `$UNIQID` would repeat
each rotated file, and a hash of the line would merge equal lines. The recipe therefore reads the files in a short `program()` source, whose ids are a
hash chain over each file's lines. The script then saved 570 of 570 in both modes.

**Test.** `ShipperRecipesIT.syslogNgSavesEachLineOnceThroughRotationsAndALostState`.

**Cost.** The shipper needs Python 3, and sends all uncompressed files again at each start. See also [syslog-ng-recipe-merges-first-lines.md](syslog-ng-recipe-merges-first-lines.md).
