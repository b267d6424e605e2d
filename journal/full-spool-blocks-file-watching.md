# A full spool stopped the watching of files

- **Found by:** An independent tester (a model).
- **Symptom:** A gateway that restarted with a full spool opened no file. All 50 records of a file that was then moved away were lost, and a pipe in the
  directory was not reported.
- **Cause:** The follower's thread waited for room for the restart's gap entry, as it did for any other gap entry.
- **Fix:** Records leave 1/32 of the spool to batches that hold only gap entries. A start that recovers more than the rest, as after a decrease of
  `spool_bytes`, adds the reserve on top. Exempting gap entries from the limit was rejected, because a writer can cause them without bound.
- **Test:** `FileRecordsIT.opensFilesAfterARestartWithAFullSpool`.
- **Same mistake:** The follower also waited for a sealing recipient. It now checks for one before it reads (`FileRecordsIT.opensFilesWhileItCannotSeal`).
- **Cost:** Syslog can fill 31/32 of `spool_bytes`. Once the reserve is full too, the follower waits, as a lasting problem.
