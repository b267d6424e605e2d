# A backdated expiry record passed the audit

The journal recorded it as a limit. An independent tester (a model) then showed that an honest `expire` with an old archive has the same effect.

- **Symptom:** A member could delete held entries and sign the record under an epoch from before the hold. `audit` warned and exited with 0.
  The next `prune` deleted the node's copies too, although that node had activated the hold.
- **Cause:** The signer chooses the epoch of its record, and nothing else dates it.
- **Fix:** A record that the current policy would forbid is the finding `UNCONFIRMED_EXPIRY` in both verifiers, which accuses nobody. A
  quorum confirms honest records with the setting `accepted_expiry_millis`. `prune` and `archive` ignore a record that the node's policy
  forbids, so the archive gets the entries back. `archive` also seals a segment that holds only a configuration.
- **Rejected:** Logging each record needs a new ledger version and a network for `expire`, and would date no existing record. One setting
  for each member and shard exceeds the 64 that a configuration holds.
- **Test:** `RetentionPolicyIT.aRecordThatClaimsToPrecedeThePolicyFailsUntilAQuorumConfirmsIt`,
  `RetentionPolicyIT.aNodeKeepsAndArchivesExpiredEntriesThatAHoldCovers`, `CodedAuditTest.aConfigurationIsArchivedAlthoughNoEntryFollowsIt`.
- **Cost:** An honest expiry that a later, stricter policy covers fails audits until the quorum confirms it.
- **Limit:** Entries whose retention had ended before a hold may be missing without any record, and no audit can tell whether they went
  before or after it.
