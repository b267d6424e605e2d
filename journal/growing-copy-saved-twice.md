# A copy that grew with its original was saved twice

- **Found by:** An independent tester (a model).
- **Symptom:** With `tail -f app.log > app-copy.log`, 5,410 of 6,000 records were saved twice, some outside the period of every gap entry.
- **Cause:** Sizes are sampled one after another, so the copy can be ahead. A file with one own record never inherited again. A gap entry's period started after
  the size was read, and for a new file when it was first listed.
- **Fix:** A file with own records inherits from another that is ahead of it and has the same records from the start. The comparison continues where it last
  ended. Reading the original's size again was rejected: it misses a lagging copy that is read first. A period starts before the size was read, or at the file's
  creation.
- **Test:** `FileRecordsIT.savesRecordsOnceWhicheverOfTwoCopiesIsAhead`.
- **Cost:** Each poll that inherits appends an `assumed_duplicate`. Two files that share their first 8 records are compared once after each start.
