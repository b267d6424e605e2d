# The search for torn records split whole ones

- **Found by:** An independent tester (a model).
- **Symptom:** After a `csvlog` record that was torn inside quotes, each line of the next record's SQL became an entry. A JSON record with a Latin-1 byte was
  split before a nested `{"timestamp":"`.
- **Cause:** The CSV scanner ended a malformed record at the next newline, before the next record's start was looked for. Any malformed JSON was split at that
  text.
- **Fix:** At the end of a malformed line the scanner restarts at the last record start in it. For JSON see torn-json-record-has-no-gap.md. Stored fingerprints
  have the earlier boundaries, so a comparison tries those too before it reports a changed record.
- **Test:** `TornRecordsTest`, which tears a record at every byte.
- **Cost:** Only PostgreSQL's record starts are known. In other CSV a torn record stays joined to its successor, since no byte marks the boundary.
