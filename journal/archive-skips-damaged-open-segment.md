# `archive` took a damaged open segment for an empty one

An independent tester (a model) found it by reading the source.

- **Symptom:** By the source, it would exit with 0 without having that segment's entries sealed.
- **Cause:** The scan for entries stopped at the damage.
- **Fix:** Damage within the synced length requires a seal. Also, a run that succeeds no longer deletes a concurrent run's seal request.
- **Test:** `ArchivingTest.aDamagedOpenSegmentDoesNotCountAsEmpty`.
- **Cost:** None.
