# Audits judged deletions and receipts by the wrong end of the log

An independent tester (a model) found it on real processes.

- **Symptom:** The audit of a period accused an honest member of a forbidden deletion, and called a later receipt a cut tail. After a hold,
  an honest node failed `verify log --allow-pruned`. From the code, a `prune` during the audit of a period gave a false gap.
- **Cause:** `RetentionCheck` took the end of the period for the end of the log, and 0 for the end of an epoch that no segment held.
- **Fix:** It keeps bounds for each epoch from every verified header, also coded ones. Only a lower bound excuses a gap, and only an upper
  bound accuses. An audit of a period with a gap or with receipts also verifies the later segments in which an epoch or the log ends, and
  lists its paths again if a segment has gone.
- **Test:** `RetentionPolicyIT.anAuditOfAPeriodJudgesADeletionAtTheEndOfTheLog`,
  `CodedAuditTest.aCodedHeaderShowsThatARetentionPrecededAHold`, and two cases in `PeriodAuditTest`.
- **Cost:** Such an audit of a period verifies one more segment for each later epoch.
