# A restarted node refused a read that a receipt bounds

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Without a quorum, `read --receipts` got `RECOVERING` from a node that held the entries.

**Cause.** Every read required a recovered replica.

**Fix.** A request that asks for no confirmation, and names a tree size that the stored checkpoint covers, is answered at once.
All others still wait for recovery.

**Test.** `ClientServiceTest.recoveringNodeAnswersOnlyAReadThatAReceiptBounds`.

**Cost.** None.
