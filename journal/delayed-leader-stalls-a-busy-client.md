# A delayed leader stalls a busy client

**Open.** **Found by** an independent tester (a model). Seven real nodes took 400 entries a second, a few of them of 256 KiB, with 2% packet loss and no liar. The leader and one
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
3. **The window also follows a sudden rise of the latency slowly.** In the fourth run entries waited 7.7 s before the large bundle was sent. That part was not traced to its end.

## Tests

Both are expected failures. Each shows one cause; none runs the whole case.

| Test | Shows |
|---|---|
| `DatagramPathTest.forwardsTheLargestEntryAsDatagrams` | Cause 1: the message uses TCP. It does not measure the time |
| `SendWindowTest.busyProducerResumesAfterDelayedForwarding` | Cause 2, with a given stall of 8 s: a producer of 300 entries a second waits 11.7 s, and one of 10 a second 9.8 s |

## Options

| Option | Result |
|---|---|
| A batch length of 258 KiB | Tried: the first test passes, and two runs with a delayed leader waited 5.6 and 9.6 s, against 16.2 s in one run without it. Entry sizes are random, so this is weak evidence. Not adopted: it changes the node protocol, and no time was left for the transport tests and the simulator. It was not tried on paths with 1,200-byte datagrams, where it is at the limit of 224 data fragments. Longer bundles, of up to 512 KiB, would still use TCP |
| Split a long forward into several batches | Not built. It covers every bundle, and needs reassembly |
| Restore the window when the receipts of a stall arrive together | Not built. The halving protects an overloaded shard, and by itself this cannot keep P8: one bundle of the trace waited 12 s after it was signed |
