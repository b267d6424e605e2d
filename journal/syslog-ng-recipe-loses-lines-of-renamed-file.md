# The syslog-ng recipe lost the last lines of a file that was renamed without a suffix

**Found by.** An independent tester (a model).

**How it showed.** Rotations to `audit-N.jsonl` lost 38 and 49 of 400 lines, those since the last poll.

**Cause.** The program read only the names that it listed, and closed any other file unread.

**Fix.** It keeps reading an unlisted file through its descriptor, and after a restart looks for the inode in the directory. It ships nothing of one that no longer has its shipped lines, such as a shredded file or a reused inode.

**Test.** `ShipperRecipesIT.syslogNgsProgramFollowsAFileUnderAnyName`.

**Cost.** A deleted file keeps its space for 60 s. A file that the program has never seen under a listed name cannot be told from another application's, and is not shipped.
