# A repeatable seal kept a removed recipient

- **Found by:** the project's own review (a model).
- **Symptom:** After a rotation, a removed identity opened new entries of `Sealer.seal(entry, ordinal)`.
- **Cause:** The method had one session, fixed at its first use, so that a replay has the same bytes.
- **Fix:** An ordinal above all earlier ones starts a new session if the recipients have changed. Lower ordinals keep theirs, and `exportSession` returns all of them. An export of one session has the bytes that it had in 95175ef4.
- **Still open:** After an export the sessions are fixed. A resumed sealer gets the export, the entry and the ordinal, and these are the same whether or not the previous process submitted that ordinal before the rotation. If it did, other bytes conflict with the log; if not, the old bytes open for the removed recipient. Only the caller can tell, as `append` does with its journal. Throwing would stop a replay that works in 95175ef4.
- **Test:** `SealingTest.newOrdinalFollowsARotationAndEarlierOnesRepeat`; `newOrdinalOfAResumedSealerFollowsARotation` is expected to fail.
- **Cost:** One `stat` under a lock for each new ordinal. An earlier release cannot resume an export of several sessions.
