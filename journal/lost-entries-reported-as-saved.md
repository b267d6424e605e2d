# Entries that a disaster recovery had lost were reported as saved

**Problem.** An independent tester (a model) restarted a shard from an archive that lacked its last entries, and then got five wrong answers.

| Answer | Cause | Fix |
|---|---|---|
| `append --resume`, and an `append` from a pipe that ran across the recovery, printed "saved" and exited with 0 | Earlier receipts were parsed, but not compared with the recovery point. The `CONFLICT` of a loss passed for another client's entry | `LossCheck` compares the last receipt of each epoch whenever the run may have learned an epoch. It exits with 1, and a resumed run names the lines |
| An idle gateway answered a retry with the lost receipt | A client learns epochs only on its connections, and an idle one has none | `LostReceipts` reads `configurations.json` and asks one node each second, and once before it serves |
| `read --receipts` returned other entries at the indexes of lost receipts | Only the receipt with the largest tree was verified | The last receipt of each epoch must be retained too. `prove consistency` shares that code |
| A lookup was "provably complete" | Lookups ignored recovery points | A recovery within the period is the omission `lost` |
| `verify receipts` printed `LOST` for coded ranges that were not rebuilt, and exited with 0 | It was only a remark | It exits with 1, and so does the Go verifier |

**A second tester (a model) broke the first fix in three ways.** The gateway ignored coded ranges that were not rebuilt; it now forgets their idempotency keys once for each recovery.
`append` compared receipts with those ranges only before it had learned the epoch. And `--exclude-source '*'`, which users give for gaps, also hid the omission `lost`.

**Options that were rejected.**

- `append` could send the lost lines again by itself. But the shard may keep blocks beyond the point, so that could repeat entries, and it would overwrite the receipts that prove the loss.
- A lookup could stay complete after a recovery that lost nothing. But the configuration does not say how many honest disks reported, so no reader can tell. The reader states it instead, by excluding the source `disaster-recovery`.
- The gateway could ask a quorum before each stored receipt. Then no retry would get its receipt during an outage.

**Cost.** A gateway makes one TLS handshake a second, and can give a lost receipt for the second or two until it asks a node that has the recovery.
An `append` that has had no receipt for 5 s asks the shard once more at its end, and waits for its timeout if the shard is down.

**Tests.** `DisasterRecoveryIT`, `GatewayDisasterIT`, `CodedDisasterIT`, and `TestLostSpans` of the Go verifier.
