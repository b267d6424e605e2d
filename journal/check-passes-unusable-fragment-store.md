# `check` passed a fragment store that could not be written or read

The journal recorded it as a limit.

- **Symptom:** With credentials that could only list, `check` passed, and the node later stopped signing.
- **Cause:** It only listed the store.
- **Fix:** It writes, reads and deletes a small file. A refused deletion fails it only under a retention, since a bucket with Object Lock
  works otherwise.
- **Test:** `FragmentStoreTest.aCheckFindsEachMissingPermission`.
- **Cost:** Four requests. A store that forbids deletions keeps a file for each run.
