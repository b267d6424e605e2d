# The syslog-ng recipe took a new file for a deleted one

**Found by.** An independent tester (a model), with logrotate's `compress` and an application that starts each file with the same line.

**Cause.** The new file got the inode number of the file that had just been compressed, and began with all its bytes, so it inherited that position.

**Fix.** The program keeps each file open until it forgets it, so no other file can get its number.

**Test.** `ShipperRecipesIT.syslogNgsProgramShipsANewFileThatEqualsADeletedOne`.

**Cost.** One descriptor per file, and a deleted file keeps its space for two more polls. While the program is stopped, it is an [identical refill](syslog-ng-recipe-misses-identical-refill.md).
