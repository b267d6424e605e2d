# A node claimed fragments that it had never read

The journal recorded it as a limit.

- **Symptom:** After a restart or a restore, a node found its fragments by name, and claimed them for a change of the members. Damaged ones
  counted toward the margin.
- **Cause:** Only the scrubber read them, which takes days for a long log.
- **Fix:** Before each claim the node reads 48 random files, or all if it has fewer. It repairs a damaged one and then draws a new sample.
  Waiting for a whole scrub was rejected, since it would delay each change by days.
- **Test:** `ChangingHoldersTest.aRestartedNodeRepairsADamagedFileBeforeItClaimsCustody`.
- **Cost:** A change waits for those reads: 12 s with 45 members and ranges of 256 MiB, by calculation.
- **Limit:** The sample can miss rare damage, and a lying holder can still answer a challenge by rebuilding the cell.
