# Identical entries of two copies of a process became one

- **Found by:** the project's own review (a model).
- **Symptom:** After a process was copied, as by a VM snapshot, both copies got the same receipt for equal plaintext entries.
- **Cause:** A process drew its session nonce once, so both copies signed the same leaves.
- **Fix:** `AppendPipeline` draws a new nonce whenever all earlier entries have receipts.
- **Test:** `AppendTest.identicalEntryOfACopyOfAnIdleProcessIsNoRetry`.
- **Cost:** None measured.
- **Still open:** A process that was copied while it waited for receipts, until its entries differ. A nonce in every bundle would limit a producer to [one bundle per block](client-with-session-nonces-deposes-leaders.md). A copy of a spool [cannot be told from a replay](client-limits-without-a-fix.md).
