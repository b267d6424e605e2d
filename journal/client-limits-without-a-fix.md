# Client cases that stay open

These come from the project's own records. In most, two cases that need opposite results give the program the same input.

| Case | Why it stays | Test |
|---|---|---|
| Identical plaintext entries of two machines on one stream become one, until an upgraded shard reaches ledger version 3 | Earlier versions have no room for a nonce, and [the other options](client-exactly-once.md#two-machines-with-one-credential) are unsafe or add entries. Refusing plaintext until then would stop every such producer for up to a day | `AppendTest.explicitResubmissionReturnsTheOriginalIndexes`: without a nonce, the second is that replay |
| After an interrupted `append`, a new input that repeats a submitted line is refused | An edited input and a new one with an equal line are the same bytes. Accepting them stores the first's lines twice, for good; refusing them loses nothing, and names the way to continue | `AmbiguousInputTest.newInputMayRepeatALineOfAnInterruptedOne`, expected to fail; `ClientCommandsIT.changedCommandCannotContinueAnInterruptedAppend` holds the opposite case |
| A rerun repeats an `append` that was killed between the deletion of its marker and its exit | No step is atomic with the exit. A marker that outlived the exit would make a deliberate second append of the same input save nothing | `AmbiguousInputTest.appendThatWasKilledAfterItsSummaryContinues`, expected to fail; `ClientCommandsIT.linesComeBackAndRepeatedInputIsAppendedAgain` holds the opposite case |
| A producer that dies inside a line leaves a fragment | A pipe does not carry its writer's exit code, so that is the same input as a last line without a newline, which is an entry | `AmbiguousInputTest.fragmentOfADeadProducerIsNoEntry`, expected to fail |
| A read that presents a receipt covers only that receipt | It must answer without a quorum, and then no node can know of later receipts | `ClientCommandsIT.withoutAQuorumOnlyAPresentedReceiptIsServed` holds that promise |

## Attempts

Each was built, and made a test of ordinary input fail on real processes.

| Attempt | Result |
|---|---|
| Keep the marker after the summary | A second append of the same file saved nothing and exited with 0 (`linesComeBackAndRepeatedInputIsAppendedAgain`). A process that deletes the marker after the exit would only move the instant of doubt |
| Accept a new input that repeats a submitted line | An input with an edited first line counted as new, so its other lines were stored twice (`changedCommandCannotContinueAnInterruptedAppend`) |
| Refuse the unterminated last line of a pipe | A complete input without a final newline got exit code 2 (`inputThatDiffersInAnUnterminatedLineIsNew`) |
