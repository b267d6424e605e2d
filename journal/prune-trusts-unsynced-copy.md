# `prune` trusted a copy that was never synced

An independent tester (a model) found it on real processes.

- **Symptom:** Segments were copied into the archive with `cp`. After `archive`, `prune` and a power loss, the node had no segment and the copy had 0 bytes.
- **Cause:** Only an upload synced a file. An existing one was read back from the page cache.
- **Fix:** `Archive.syncFile` syncs the file and the directories above it on its device, before every `.verified` marker and every deletion. That covers `download` too.
- **Test:** `ArchivingTest.syncsAFileOfAnotherProgramWithItsDirectories` and `VerifiedArchiveTest`.
- **Cost:** A few syncs per segment.
