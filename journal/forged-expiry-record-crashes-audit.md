# A forged expiry record crashed `audit`

An independent tester (a model) found it on real processes.

- **Symptom:** A record that repeats an epoch gave exit code 70.
- **Cause:** The length of its list of configurations was taken for the signer's epoch.
- **Fix:** The epoch is that of the list's last element.
- **Test:** `RetentionIT.aRecordThatRepeatsAnEpochGetsAVerdict`.
- **Cost:** None.
