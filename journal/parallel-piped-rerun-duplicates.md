# A rerun stored its lines again beside another piped append

- **Found by:** an independent tester (a model).
- **Symptom:** With receipts on a pipe, the rerun of an interrupted export exited with 0 and stored every row twice, while another export with the same header line waited for its first row.
- **Cause:** An `append` locked each interrupted state while it compared its input, and took a locked state for that of a running append.
- **Fix:** The comparison holds no lock. A run that takes a state before it has seen every submitted line marks it with a second lock (`PipeStateLock`), and a rerun that meets this mark exits with 3.
- **Test:** `PipeStateTest.comparisonWithAnotherInputDoesNotHideAnInterruptedAppend`, `ClientCommandsIT.rerunIsNoNewAppendWhileAnUnconfirmedInputHoldsItsState`.
- **Cost:** That exit code, until the other input has differed or repeated those lines.
