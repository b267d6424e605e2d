# A delayed leader stalls a busy client

**Found by** an independent tester (a model). Seven real nodes took 400 entries a second, a few of them of 256 KiB, with 2% packet loss and no liar. The leader and one
more node were killed while a third gained 400 ms each way. The busiest client waited 15 and 24 s for new appends, which misses P8. Other clients waited 2 to 5 s.

## Trace

The tester's records were not kept, so these runs are new, with print statements added. The case ran three times. Twice another node won the election, and no entry waited
over 5.2 s. Once the delayed node won, and the wait was 15.7 s. The times are the client's:

| Second | Event |
|---|---|
| 8.5 | Receipts resume, with a latency of 1.8 s. The client sends its backlog of 1 MB, with one bundle of 262,275 bytes |
| 10.4 to 18.3 | That bundle is the oldest, and no receipt comes, while the shard adds 83 blocks |
| 12.5, 14.7, 16.8 | The client leaves three nodes as stalled. Each time its window halves, from 1,447 to 181 kB |
| 18.3 to 19.8 | The bundle is saved, and those behind it at once. The window stays at 181 kB, because resent bundles do not raise it |
| 19.8 to 22.5 | The delayed leader hands over |
| 22.5 to 28.4 | The window doubles with each round trip of 1.8 s, while the backlog waits unsigned |

A fourth run delayed the link of a node that was already the leader, and also traced the nodes. The wait was 16.2 s. A bundle of 181,797 bytes reached the leader as datagrams
in 0.43 s. A bundle of 262,476 bytes went over TCP and took 4.6 s, and meanwhile four nodes sent seven more copies of it.

## Causes

1. **The largest entries do not fit into a datagram batch.** `Limits.MAX_ENTRY_BYTES` and `FragmentHeader.MAX_BATCH_LENGTH` are both 256 KiB, and the bundle adds about 350 bytes.
   Such a bundle is forwarded over TCP, which needs seconds on a long, lossy path. The producer's later entries wait behind it.
2. **The client takes that stall for overload.** `SendWindow.shrink` is undone only if the shard has paused or the receipt is not late.
3. **The window takes a sudden rise of the latency for its own queue.** A developer (a model) rebuilt the case and traced the window. The latency rose from 0.12 to 1.75 s in two steps, each
   too short to count as a pause. Within one round trip the limit fell from 4 MiB to 39 kB. `undoIneffectiveDecrease` should then have restored it, but required that the small bundle
   be no faster than the large one, and it was faster by 40 ms: 1,743 against 1,783. The window needed four round trips to regrow, and the leader's handover added 5 s.

## Fix

| Cause | Change |
|---|---|
| 1 | A batch holds 260 KiB: the largest sealed entry, its key and the bundle's fields. In 1,200-byte datagrams that is 226 data fragments, so such a batch has at most 30 parity fragments in place of 32. Several messages still share at most 256 KiB |
| 2 | After a stall, each bundle that is saved in time since its last transmission returns its length to the limit, up to the limit before the stall. A late receipt or a refusal ends that |
| 3 | A delay that falls by less than a quarter, while the outstanding bytes fall to a third, counts as latency. A bundle that was resent after a stall is not the reference for that comparison |

The longest wait of the busiest client, with seven real nodes on four cores, of which five run and the leader gains 400 ms each way:

| Build | Waits |
|---|---|
| Before | 20.5 s |
| The longer batch alone | 11.1 s |
| All three changes | 4.9, 4.4 and 4.9 s |

The longest waits in `SendWindowModel`, for 300 or 1,000 entries a second. The last column is the longest queue of signed bundles, with 2 to 30 producers that overload one queue.

| Window | Sudden rise to 1.8 or 2.5 s | A rise to 1.8 s and a stall of 1, 3 and 5 s | A stall of 8 s | Overload |
|---|---|---|---|---|
| Before | 7.5 to 18.3 s | 10.2, 10.9, 12.6 s | 11.7, 12.0 s | 1.9 to 12.1 s |
| Change 2 alone | 7.5 to 18.3 s | | 9.9 s | 2.9 to 12.8 s |
| A tolerance of an eighth alone | 5.1 to 7.5 s | | 11.7, 12.0 s | 1.7 to 12.1 s |
| Both | 5.1 to 7.5 s | 10.2, 10.9, 12.6 s | 9.9 s | 3.4 to 12.8 s |
| With a quarter | 5.1 to 7.5 s | 5.7, 10.9, 12.6 s | 9.9 s | 2.0 to 12.8 s |
| **And no resent bundle as the reference** | 5.1 to 7.5 s | 5.7, 7.6, 9.6 s | 9.9 s | 2.0 to 12.8 s |

## Tests

Each failed before the fix.

| Test | Cause |
|---|---|
| `DatagramPathTest.forwardsTheLargestEntryAsDatagrams`, `repairsTheLargestEntryInDatagramsOfTheBaseLength` | 1 |
| `SendWindowTest.busyProducerResumesAfterDelayedForwarding` | 2 |
| `SendWindowTest.producerKeepsItsRateWhenTheLatencyRisesSuddenly` | 3 |

## Rejected options

| Option | Result |
|---|---|
| A batch length of 258 KiB | Two runs waited 5.6 and 9.6 s. It does not hold the largest sealed entry |
| Let several messages fill 260 KiB too | Such batches would have less room for parity. It also showed that `sweep --fault successor_delayed` at peak load is near a limit: in three of four seeds, escalations took 130 Mbit/s or more per node and the healthy successor lost its term. With 256 KiB none of the four does. That was not traced further |
| Split a long forward into several batches | Not built. The client library signs no bundle over 64 KiB but for a single entry, so only other clients' bundles of up to 512 KiB would gain. They use TCP |
| Bound the decreased limit by the bytes that were in flight, not by those that remain | Alone it lengthens the wait to 25.7 s, because the outstanding bytes reach a third later. With the fix it gains up to 1.3 s, and lengthens the queue of 30 producers to 14.6 s |
| Restore the limit whenever the base delay rises at the minimum window | 10.3 s with the stall of 5 s, and ten producers queue for up to 12.0 s in place of 8.2 |

**Cost.** In the model's worst case, 30 producers that offer ten times the capacity, signed bundles queue for 12.8 s in place of 12.1; at 2.5 times, for 11.2 s in place of 7.3. One producer is unaffected.
