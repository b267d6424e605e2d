# `audit` called entries under a pending hold expired

An independent tester (a model) found it on real processes.

- **Symptom:** The nodes kept 50 entries under a pending hold. An archive that had lost them passed, since their retention had ended.
- **Cause:** The fix for pending holds reached the nodes and `expire`, and not the verifiers.
- **Fix:** In both verifiers, a retention excuses a gap only at a block at which no pending successor kept it. A pending policy also counts
  for expiry records.
- **Test:** `RetentionPolicyIT.aRetentionExcusesNothingThatAPendingHoldKeeps`.
- **Cost:** A log from which nodes of the previous release have deleted entries under a pending hold now fails its audit.
