# Identical entries of two copies of a process became one

- **Found by:** the project's own review (a model).
- **Symptom:** After a process was copied, as by a VM snapshot, both copies got the same receipt for equal plaintext entries.
- **Cause:** A process drew its session nonce once, so both copies signed the same leaves.
- **Fix:** `AppendPipeline` draws a new nonce whenever all earlier entries have receipts.
- **Test:** `AppendTest.identicalEntryOfACopyOfAnIdleProcessIsNoRetry`.
- **Cost:** None measured.

## Two more cases

| Case | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| Two copies of an interrupted `append` got one entry for an equal line that was added later | The rerun continued the stored nonce beyond its journal | At the end of the journal it waits for every receipt and takes a new nonce, as the gateway does for its spool. `LaterNumberings` stores it for the next rerun | `ClientCommandsIT.identicalLinesThatFollowACopyOfAnInterruptedAppendStayTwo`, `appendThatWasInterruptedTwicePrintsEveryReceiptAgain` | One round trip, query and sync per rerun. Resume files that are restored from a backup store the lines after their journal again |
| Two copies of a `Sealer` sealed equal entries to the same bytes | The salt came from a counter | It comes from a random number | `SealingTest.copyOfASealerCannotPredictItsNextEntry` | 8 random bytes per entry |

An entry that was in a spool before the copy is one event, and stays one entry. The earlier expected failure for it made the same calls as a replay, which must store nothing, so it was replaced.

## Still open

Two copies of a running process that sign the same bytes under one nonce. `AppendTest.identicalEntryOfACopyOfABusyProcessIsNoRetry` is expected to fail.
A process cannot tell whether it signed an entry before or after the copy, so every entry needs a nonce that was drawn after its creation. A block takes [one nonce per producer](client-with-session-nonces-deposes-leaders.md).

| Option | Result |
|---|---|
| Sign an entry only under such a nonce, and so wait for all earlier receipts | Tried in `SendWindowModel`. The longest wait in a healthy shard rose from 117 to 217 ms. Three of the six slow shards of `SendWindowTest` then missed P8, with 10.2, 11.5 and 16.0 s. Not kept |
| Several nonces per block | Not built: it needs a ledger version, and a signature check per client bundle on every node |

Neither would cover a `Producer` or `append`, which must store each nonce before it sends, to replay it.
