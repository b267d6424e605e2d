# A successor obeyed its predecessor's expiry

An independent tester (a model) found it on real processes.

- **Symptom:** A newcomer's `archive` skipped, and its `prune` deleted, 100 entries under the record of the member that it had replaced.
- **Cause:** The commands compared member numbers.
- **Fix:** `NodeExpiries` takes a record as the node's own only if name, number and admin key are those of its member in the newest known configuration.
- **Test:** `RetentionIT.aRetiredAdminKeysRecordDeletesNothingUntilItIsSignedAgain`.
- **Cost:** A successor that wants the same retention runs `expire` itself.
