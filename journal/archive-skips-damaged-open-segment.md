# `archive` took a damaged open segment for an empty one

An independent tester (a model) found it in the source, and another on real processes.

- **Symptom:** After two sectors of a running node's open segment were zeroed, it exited with 0 and archived none of its 100 entries.
- **Cause:** The scan for entries stopped at the damage.
- **Fix:** Damage within the synced length requires a seal. Also, a run that succeeds no longer deletes a concurrent run's seal request.
- **Test:** `ArchivingTest.aDamagedOpenSegmentDoesNotCountAsEmpty`.
- **Cost:** None.
