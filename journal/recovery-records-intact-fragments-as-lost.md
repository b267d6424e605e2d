# An outage of a fragment store counted as damage

An independent tester (a model) found it on real processes.

- **Symptom:** While S3 refused GET and answered HEAD, `recovery report` omitted every fragment, and the recovery recorded intact ranges as
  lost. A 404 for every request made running nodes report damaged disks, and a 503 ended `export --follow` with the exit code for missing
  history.
- **Cause:** `FragmentStore` took a read that failed twice for a bad sector, and any "not found" for an absent file.
  `HistoryUnavailableException` had no reason for an outage.
- **Fix:** Only a failed hash, a short file, or a file that a working listing lacks is damage. A directory store reads a bad page as zeros,
  so that is still repaired. Everything else has the reason `UNAVAILABLE`, which clients retry. `Disk.isOutage` makes the same distinction
  for local segments, range files and index runs that do not open. `LocalBlockSource.readRecord` and `CodedDirectory.findShard` stay: the
  first only makes the node ask a peer, and the listing of the segments fails before the second.
- **Test:** The cases of outages in `FragmentStoreTest`.
- **Cost:** One listing for each absent file. An object that S3 fails for ever is not repaired until an operator deletes it.
