# The upgrade from 0.2.0 skipped the records of a rotated copy

- **Found by:** An independent tester (a model).
- **Symptom:** After a `copytruncate` rotation while the gateway was stopped for the upgrade, 10 of 25 records were never saved, although `app.log.1` held them.
- **Cause:** 0.2.0 stored no times, so the source was dated from the upgrade, and every rotated file counted as older than it. A cursor that no longer matched
  its inode was dropped without a gap entry.
- **Fix:** Before the migration, such a cursor passes to each file with its head hash and its line count at its offset. Rotated files of the same name that are
  newer than the last one with a cursor are read too. A dropped cursor gives `file_rewritten` or `file_missing`. Reading every rotated file was rejected: each
  upgrade would repeat all earlier `copytruncate` copies.
- **Test:** `FileRecordsIT.followsRotationsDuringAnUpgrade`.
- **Cost:** 0.2.0 never deleted a cursor, so a source from which any file was ever removed gets one `file_missing` at the upgrade.

0.2.0 stored nothing for an empty file, so nothing dated that file's rotated copies. A new source now dates from the modification time of the store's newest data file, after which
nothing was read (`FileRecordsIT.readsTheRotatedCopyOfAFileThatWasEmptyBeforeAnUpgrade`). A copy of the data directory must preserve those times.
