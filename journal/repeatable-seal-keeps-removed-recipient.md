# A repeatable seal kept a removed recipient

- **Found by:** the project's own review (a model).
- **Symptom:** After a rotation, a removed identity opened new entries of `Sealer.seal(entry, ordinal)`.
- **Cause:** The method had one session, fixed at its first use, so that a replay has the same bytes.
- **Fix:** An ordinal above all earlier ones starts a new session if the recipients have changed. Lower ordinals keep theirs, and `exportSession` returns all of them. An export of one session has the bytes that it had in 95175ef4.
- **After an export:** A resumed sealer gets the export, the entry and the ordinal, and these are the same whether or not the previous process submitted that ordinal before the rotation. If it did, other bytes conflict with the log; if not, the old bytes open for the removed recipient. At first the sessions stayed fixed, and so the bug stayed. Now the sealer throws on that doubt, and the caller, which alone can tell, names the boundary with `exportSession(firstNewOrdinal)`.
- **Not chosen:** Sealing for the current recipients without the caller. A replay would conflict, and a program that renumbers after a conflict would store the entry twice.
- **Test:** `SealingTest.newOrdinalFollowsARotationAndEarlierOnesRepeat` and `newOrdinalOfAnExportedSessionIsNeverSealedForARemovedRecipient`.
- **Cost:** One `stat` under a lock for each new ordinal. An earlier release cannot resume an export of several sessions. A program for 95175ef4 that exports a session gets an exception after a change of recipients, until it calls the new method; that release's manual names neither method.
