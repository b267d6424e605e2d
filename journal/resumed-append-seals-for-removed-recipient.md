# New lines were sealed for a removed recipient

- **Found by:** an independent tester (a model).
- **Symptom:** After a kill and a key rotation, the lines added to the input opened only with the old identity.
- **Cause:** The marker held one sealing session, and the next run used it for the whole input. A running `append` or `Sealer` also kept its first recipients.
- **Fix:** `Sealer` checks its directory before it seals. `append` starts a session at the first line that is not journaled whenever the recipients differ, and records it in the marker before it submits that line. Journaled lines keep their session: a node may hold them, and other bytes would store them twice.
- **Test:** `ClientCommandsIT.linesAfterARotationAreSealedForTheCurrentRecipient`, `SealingTest.runningSealerFollowsARotation`.
- **Cost:** One `stat` per `Sealer.seal`, and at most ten reads of the recipient files a second. An earlier release cannot continue a marker with several sessions.
