# A new file that was overwritten during a short pause had no gap entry

**Found by.** An independent tester (a model).

**How it showed.** While the gateway was paused for 1.2 s, a new file was written, truncated and written again. Its first record was lost.

**Cause.** Pauses from 0.5 s on were reported only for files with an inode watch. A new file needed 2 s between two scans.

**Fix.** `ScanHistory` also reports a new file that was written during such a pause, or over 0.5 s after its creation. Reporting each new file after a poll of 0.5 s was rejected, since a backlog makes polls that slow.

**Test.** `FileRecordsIT.reportsANewFileThatIsOverwrittenDuringAPause`.

**Cost.** A file that is created during a pause gets the gap entry also if it was written once, because the directory's events are merged. Until a gateway follows its first file, it does not measure pauses.
