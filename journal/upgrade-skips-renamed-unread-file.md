# An upgrade from 0.2.0 skipped a renamed file of which nothing had been read

**Found by.** The developers (models), while they restored a test that an independent tester (a model) had judged weakened.

**Cause.** A cursor at offset 0 has no content to compare, so it claimed no file. A rotated name then counted only if the file was newer than the store's last write.

**Fix.** `LegacyCursors` takes a rotated file for unread if its inode has such a cursor.

**Test.** `FileRecordsIT.readsTheRotatedCopyOfAFileThatWasEmptyBeforeAnUpgrade`, which now covers no cursor, a copy and a rename.

**Cost.** None. A *copy* that is older than the store's last write equals one that was saved; the upgrade's `not_watching` gap entry covers it.
So does a renamed file without a cursor. Reading such files would repeat every rotated file that 0.2.0 saved. `readsAnUnreadRotatedFileThatIsOlderThanTheUpgradedStore` is expected to fail.
