# A spool waited for ever after an admin key rotation

- **Found by:** an independent tester (a model).
- **Symptom:** With a new credential after the rotation, the spool stopped if its earlier client number was reissued, or had never appended to that shard. The message asked to revoke a live client.
- **Cause:** The gateway asked the log whether the earlier client had ended. The log knows only clients that have appended, and only by number.
- **Fix:** The gateway also checks its copy of the earlier certificate against the epoch that f+1 nodes confirm for the shard (`EarlierProducers.fetchIssuerRetired`). If that copy is lost too, it still needs a revocation.
- **Test:** `CredentialChangeIT.retiredAdminKeyEndsACredentialWhoseNumberIsReissued`.
- **Cost:** None.
