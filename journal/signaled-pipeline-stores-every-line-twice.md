# Ctrl-C on a pipeline deleted the resume files

- **Found by:** an independent tester (a model).
- **Symptom:** `append -` exited with 130 and left no marker, so the repeated command stored every line again.
- **Cause:** The producer died first. `append` took the end of the pipe for a complete input, and finished during the JVM's shutdown.
- **Fix:** `PipeInput` accepts the end of a pipe only if no signal follows within 0.2 s. `Termination` orders the last step against signals: an earlier one keeps the marker, and a later one leaves exit code 0. A pipe carries no exit status, so a signal that comes later than the wait meets a complete append. SIGKILL between the deletion of the marker and the exit cannot be told from success.
- **Test:** `ClientCommandsIT.signalAfterTheEndOfAPipeLeavesTheAppendUnfinished`, `signalAfterTheLastStepLeavesExitCodeZero`.
- **Cost:** A piped append ends no earlier than 0.2 s after its input. The wait overlaps that for the last receipts.
