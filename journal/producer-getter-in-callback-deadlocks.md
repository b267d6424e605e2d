# A getter in a callback blocked the event loop

- **Found by:** an independent tester (a model).
- **Symptom:** With a full buffer, `Producer.getNextSequence` in a callback stopped all receipts for 30 s.
- **Cause:** `append` waited for the buffer while it held the monitor, and only the event loop frees the buffer.
- **Fix:** It waits before it takes the monitor, and the getter takes none.
- **Test:** `CompletionTest.callbackReadsTheSequenceWhileAnAppendWaitsForTheBuffer`.
- **Cost:** None.
