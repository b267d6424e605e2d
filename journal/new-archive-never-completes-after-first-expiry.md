# An archive that began after an expiry never completed

An independent tester (a model) found it on real processes.

- **Symptom:** Every `archive` exited with 3 and asked for the entries that the retention policy had deleted. From the code, a repeated
  `download` kept a damaged fragment of the right length.
- **Cause:** Only a member's expiry record explained a gap. `download` compared lengths.
- **Fix:** A gap is explained if the archive's newest verified segment shows its ranges as expired. `download` checks the hashes of the
  fragments that it keeps.
- **Test:** `CodedAuditTest.anArchiveThatStartsAfterAnExpiryIsComplete`, `CodedAuditTest.aRepeatedDownloadReplacesADamagedFragment`.
- **Cost:** With a gap, each run verifies the newest segment again.
