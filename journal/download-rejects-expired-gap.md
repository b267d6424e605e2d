# `download` reported a gap that its output directory had expired

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **Symptom:** A download from an archive without its first segment, into one whose record expires that segment, exited with 3 and "lacks heights 1 to 28".
- **Cause:** The verdict on the output directory used only the source's expiry records.
- **Fix:** It uses the records in the output directory, which by then include the source's.
- **Test:** `RetentionIT.aDownloadAcceptsAGapThatItsOutputDirectoryHasExpired`.
- **Cost:** One more listing of the output directory.
