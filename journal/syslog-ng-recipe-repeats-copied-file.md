# The syslog-ng recipe saved a `copytruncate` copy twice

**Found by.** An independent tester (a model), with logrotate's `compress` and a busy writer.

**Cause.** The copy reused the inode of the file that had just been compressed. The program dropped that inode's state and went on to the truncated file, whose new first line replaced the
origin. At the next poll the copy counted as a new file.

**Fix.** A rotated file whose state was dropped is read again at once.

**Test.** `ShipperRecipesIT.syslogNgsProgramKeepsTheIdsOfACopyThatReplacesARotatedFile`.

**Cost.** None.
