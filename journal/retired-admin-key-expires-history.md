# A retired admin key could expire history

An independent tester (a model) found it on real processes.

- **Symptom:** A record signed after the key's rotation passed `audit` silently, and made `prune` delete the node's last copy.
- **Cause:** The record chose the epoch of its signer's key.
- **Fix:** `archive` and `prune` obey only the current key. `audit`, queries and the Go verifier say that a key is retired. `expire` signs an existing checkpoint again.
- **Test:** `RetentionIT.aRetiredAdminKeysRecordDeletesNothingUntilItIsSignedAgain`.
- **Cost:** An honest record from before a rotation cannot be told from a forged one. Until `expire` is repeated, `audit` warns, and `archive` exits with 3 if the node pruned those segments and has not copied the record.

An independent tester (a model) then tried the fix. `expire` did not sign a record again if another member's segment overlapped its end. It now does unless the record covers a segment that the cutoff keeps (`RetentionIT.aRecordIsSignedAgainAlthoughASegmentOverlapsItsEnd`).
