# Another piped input deleted an interrupted append's state

- **Found by:** an independent tester (a model).
- **Symptom:** With receipts on a pipe, an export with the same header line exited with 2, and the retry of the interrupted export then stored its rows again.
- **Cause:** The state was chosen by the bytes that arrived first, and a later mismatch deleted it.
- **Fix:** The choice waits until the input differs or has every submitted line, for up to 4 MiB. No mismatch deletes a state.
- **Test:** `ClientCommandsIT.pipeThatDiffersLateIsANewAppendAndKeepsTheInterruptedOne`.
- **Cost:** A continued append sends nothing until its producer has repeated that much. An input that differs only after 4 MiB is refused until the interrupted one completes or its marker is deleted.
