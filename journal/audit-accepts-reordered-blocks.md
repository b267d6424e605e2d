# Both verifiers accepted reordered records

An independent tester (a model) found it on real processes.

- **Symptom:** A segment with its records reversed passed `audit --all-signatures` and `prune`, and no query could read it.
- **Cause:** The reader follows links forwards to locate damage, and did so in an undamaged file too. Neither verifier checked the order.
- **Fix:** Both require each committed block once, after its parent and before its checkpoint, as every writer stores them.
- **Test:** `AuditTest.rejectsReorderedAndRepeatedBlockRecords` and `VerifierAgreementIT`.
- **Cost:** None.
