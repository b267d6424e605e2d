# A follower with a short timeout left an idle log

- **Found by:** an independent tester (a model).
- **Symptom:** `read --follow --timeout 2` exited with 3 on a healthy shard.
- **Cause:** The 2 s for which a node holds an empty page counted against the timeout.
- **Fix:** A follower's deadline includes that wait.
- **Test:** `ReadTest.followerDoesNotCountTheWaitForEntriesAgainstItsTimeout`.
- **Cost:** A follower reports an outage up to 2.5 s later.
