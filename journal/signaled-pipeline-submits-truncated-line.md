# Ctrl-C on a pipeline submitted half a line

- **Found by:** an independent tester (a model).
- **Symptom:** The log got a fragment, and the repeated command refused its unchanged input.
- **Cause:** A block-buffered producer died inside a line, and `append` submitted that line during its own shutdown.
- **Fix:** `PipeInput` holds back the end of a pipe, and with it an unterminated line, for 1 s, and fails if a signal has arrived by then. A producer that dies with no signal to `append` still looks like an input without a final newline.
- **Test:** `ClientCommandsIT.signalAfterTheEndOfAPipeLeavesTheAppendUnfinished`.
- **Cost:** 1 s for a piped input without a final newline.
