# A retention stopped the coding of a pruned log

An independent tester (a model) found it on real processes.

- **Symptom:** After two of four members had replaced their disks, a retention stopped both coding and expiry.
- **Cause:** The vote for an expiry needed headers that those nodes lacked, and its failure ended the step before the vote for the next
  range, which would have supplied them.
- **Fix:** `Custodian` runs the deletions, the two votes and the repair independently, and reports a failure only if none made progress. So
  a range that nobody can repair also no longer stops the expiry.
- **Test:** `RangeExpiryTest.nodesThatLackTheHeadersForAnExpiryStillCode`.
- **Cost:** None.
