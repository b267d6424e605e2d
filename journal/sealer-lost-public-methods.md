# `Sealer` lost three public methods

- **Found by:** the project's own review (a model).
- **Symptom:** A program that sealed repeatably with `seal(entry, ordinal)`, `exportSession` and `resumeSession` no longer compiled, and the changelog did not say so.
- **Cause:** They had moved to `SealingSession` when a `Sealer` began to follow its recipients.
- **Fix:** They are back, on one session that is fixed at its first use. `javap` of the client and format jars against 95175ef4 shows other changed signatures only in types that no manual page names; the changelog lists them.
- **Test:** `SealingTest.resumedSealerRepeatsASealAfterARotation`.
- **Cost:** Those methods [kept their recipients](repeatable-seal-keeps-removed-recipient.md), as they did in 95175ef4.
