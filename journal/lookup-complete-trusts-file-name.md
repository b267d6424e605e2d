# A file name hid entries from a complete lookup

An independent tester (a model) found it on real processes.

- **Symptom:** One empty file made `lookup --complete` find 5 of 10 entries and say "provably complete".
- **Cause:** Each search started at the end index in the previous file's name, even if that file was never opened.
- **Fix:** The searches tile the range from its first index, using only the names of segments that are searched. Each search verifies its name.
- **Test:** `ArchiveQueryIT.theNameOfAFileThatIsNotReadHidesNoEntry`.
- **Cost:** None.
