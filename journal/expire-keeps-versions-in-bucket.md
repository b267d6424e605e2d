# `expire` left the segments in a versioned bucket

An independent tester (a model) found it on real processes.

- **Symptom:** It exited with 0, and the expired entries could be downloaded by version id.
- **Cause:** A deletion without a version id only adds a delete marker.
- **Fix:** `expire` lists and deletes versions, also of keys that an earlier run has hidden.
- **Test:** `RetentionIT.anExpiryInAVersionedBucketSucceedsOnlyOnceNoVersionRemains`.
- **Cost:** It needs `s3:ListBucketVersions`, and `s3:DeleteObjectVersion` in a versioned bucket.
