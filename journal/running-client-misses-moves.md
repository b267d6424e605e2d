# A running client that missed every move never reconnected

- **Found by:** an independent tester (a model).
- **Symptom:** An `append` and a gateway that were paused while all four nodes moved dialed the old addresses for ever, although their `configurations.json` was current.
- **Cause:** A client read that file only at its start, and later epochs came only from nodes.
- **Fix:** After a failed connection attempt it reads the file again if that has changed (`ConfigurationReloader`).
- **Test:** `AppendTest.clientThatReachesNoNodeReadsTheConfigurationsAgain`.
- **Cost:** Two file system calls per failed attempt.
