# `archive` hung on a stalled upload

An independent tester (a model) found it on real processes.

- **Symptom:** It never returned once the S3 server stopped reading a request.
- **Cause:** The HTTP client has no write timeout.
- **Fix:** `UploadWatchdog` ends an upload after 60 s without progress, with exit code 3. A limit on the whole request was rejected, since it would fail slow links that work.
- **Test:** `S3ArchiveTest.anUploadThatTheServerDoesNotReadTimesOut`.
- **Cost:** None.
