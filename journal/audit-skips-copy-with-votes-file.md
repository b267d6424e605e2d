# A file named `votes` hid an archive from `audit`

An independent tester (a model) found it on real processes.

- **Symptom:** Of a directory with two archives, one had an altered entry and an empty file `votes`. `audit` said OK.
- **Cause:** That file made the archive a data directory, of which only `segments/` was searched.
- **Fix:** The rest of a data directory is searched too, except `tmp/`, `retained/` and `damaged/`.
- **Test:** `AuditTest.aFileNamedVotesHidesNoArchivedSegment`.
- **Cost:** Segments that an operator keeps elsewhere in a data directory are audited.
