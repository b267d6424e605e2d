# An expiry record in cold storage stopped `archive`

- **Found by:** an independent tester (a model), on a mock S3 server.
- **Symptom:** `archive` exited with 3 before it copied any segment, also of the later shards.
- **Cause:** It reads the records first, to learn which segments to skip.
- **Fix:** It copies the segments after the height in the records' names, goes on with the other shards, prints no verdict for that shard, and exits with 3.
- **Test:** `RetentionIT.aRecordInColdStorageStopsNoUploadOfLaterSegments`.
- **Cost:** None.
