# `close` left queries incomplete

- **Found by:** an independent tester (a model).
- **Symptom:** The futures of `fetchState` and `fetchStatus` never completed.
- **Cause:** Their only timeout was a timer on the stopped event loop.
- **Fix:** `ShardContext` tracks pending queries, and `close` fails them and any later one.
- **Test:** `CompletionTest.closeFailsPendingQueries`.
- **Cost:** None.
