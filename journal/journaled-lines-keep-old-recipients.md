# Journaled lines were sealed for a removed recipient

- **Found by:** the project's own review (a model), as the rest of [an earlier bug](resumed-append-seals-for-removed-recipient.md).
- **Symptom:** After an interruption and a key rotation, lines that had never reached the log opened only with the old identity.
- **Cause:** A node may still hold a journaled line. Other bytes for it would conflict, and be renumbered and stored twice.
- **Fix:** The next run asks where the producer's sequence ends, and reseals from there under the same sequence numbers. Leaves are chained, so only one of the two sealings can be saved. The marker keeps both until the first resealed line has a receipt (`SealingPlan`). A conflict at that line restores the earlier sessions, and ends the run with exit code 3.
- **Test:** `ClientCommandsIT.journaledLinesThatTheLogLacksAreSealedForTheCurrentRecipient`.
- **Cost:** One query after a rotation.

## Two more cases

| Case | Cause | Fix | Test |
|---|---|---|---|
| A second interruption and rotation before any receipt, found by an independent tester (a model) | The marker held one replaced plan, so no third sealing was allowed | It holds all that a node may still submit. A receipt drops those that it excludes, and a conflict returns to the newest one that differs at that line | `PipeStateTest.secondRotationResealsAgain`, `everyEarlierSealingIsKeptUntilAReceiptExcludesIt` |
| Another client had used the stream | Its entries counted as the journaled lines, which were then renumbered with their old sealing | A conflict proves that no earlier sealing can be saved, so renumbering reseals every line without a receipt | `ClientCommandsIT.journaledLineIsSealedForTheCurrentRecipientAfterAnotherUsedItsStream` |

Each earlier sealing that a node does submit costs one run with exit code 3.
