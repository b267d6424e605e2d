# A signal just before the exit hid a complete append

- **Found by:** an independent tester (a model).
- **Symptom:** SIGTERM after the deletion of the marker gave exit 143, and the repeated command stored every line again.
- **Cause:** The JVM's signal handling chose the exit code.
- **Fix:** `Termination`, as for [a signaled pipeline](signaled-pipeline-stores-every-line-twice.md). The client also closes before the marker is deleted, which shortens the window for SIGKILL.
- **Test:** `ClientCommandsIT.signalAfterTheLastStepLeavesExitCodeZero`. The tester's script required a non-zero exit code, so it was ported to require a signal to a running process.
- **Later:** The summary is printed before the marker is deleted, so any killed run that has not printed it continues without duplicates (`ClientCommandsIT.summaryPrecedesTheDeletionOfTheMarker`).
- **Cost:** None.
