# Journaled lines were sealed for a removed recipient

- **Found by:** the project's own review (a model), as the rest of [an earlier bug](resumed-append-seals-for-removed-recipient.md).
- **Symptom:** After an interruption and a key rotation, lines that had never reached the log opened only with the old identity.
- **Cause:** A node may still hold a journaled line. Other bytes for it would conflict, and be renumbered and stored twice.
- **Fix:** The next run asks where the producer's sequence ends, and reseals from there under the same sequence numbers. Leaves are chained, so only one of the two sealings can be saved. The marker keeps both until the first resealed line has a receipt (`SealingPlan`). A conflict at that line restores the earlier sessions, and ends the run with exit code 3.
- **Test:** `ClientCommandsIT.journaledLinesThatTheLogLacksAreSealedForTheCurrentRecipient`.
- **Cost:** One query after a rotation. A further rotation before that receipt, or another client's entries on the stream, can still leave journaled lines with earlier recipients. A tester reproduced the first (`PipeStateTest.secondRotationResealsAgain`, an expected failure); a third sealing was not attempted.
