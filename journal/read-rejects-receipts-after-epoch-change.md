# Another shard's receipt failed a read

An independent tester (a model) found it on real processes.

- **Symptom:** `read --receipts` and `prove` exited with 1 on an intact archive after a configuration change.
- **Cause:** Every line needed a known epoch, and the configuration in an archive's last block was not read.
- **Fix:** Such a line is skipped if it is of another shard, and is "cannot check", exit code 2, otherwise. The last block's configuration is read.
- **Test:** `ArchiveQueryIT.anotherShardsReceiptOfALaterEpochIsSkipped`.
- **Cost:** A query reads the newest segment if that ends an epoch whose successor is unknown.
