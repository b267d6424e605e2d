# Concurrent `archive` runs overwrote a segment

An independent tester (a model) found it on real processes.

- **Symptom:** The slower of two members replaced a segment that the other had verified and pruned.
- **Cause:** The check used a listing from the start of the run, and the upload replaced any file.
- **Fix:** A directory publishes with a hard link, and S3 with `If-None-Match: *`. The run that loses verifies the existing file. Where a store has neither, the check directly precedes the write but is not atomic.
- **Test:** `ArchivingTest.anUploadReplacesNoFile` and `ArchiveVerdictIT.aSegmentThatAppearsDuringItsUploadIsNotReplaced`.
- **Cost:** One more S3 request per segment.
