# A conflict with a pruned entry never completed

- **Found by:** an independent tester (a model).
- **Symptom:** The producer's future stayed pending while the client cycled through nodes.
- **Cause:** The proof of a conflict needs the pruned block, and the refusal was retryable. It also replaced the receipts of the matching entries before it.
- **Fix:** The node sends those receipts, and then `PrunedConflict` with the sequence number. The client accepts it from f+1 nodes.
- **Test:** `CompletionTest.conflictWithAPrunedEntryNeedsMoreThanOneNode`, and `StoredHistoryIT.aPrunedShardStillProvesOldEntriesAndAcceptsANewNode`.
- **Cost:** A new response, which an earlier client treats as an invalid message.
