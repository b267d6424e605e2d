# A power loss made the syslog-ng recipe repeat lines

**Found by.** An independent tester (a model). 100 of 300 lines were saved twice.

**Cause.** The ids came from a counter in syslog-ng's unsynced state file.

**Fix.** The ids follow from the file; see [syslog-ng-recipe-loses-lines-at-rotation.md](syslog-ng-recipe-loses-lines-at-rotation.md). The script then
repeated and lost none.

**Test.** `ShipperRecipesIT.syslogNgSavesEachLineOnceThroughRotationsAndALostState`.

**Cost.** See there.
