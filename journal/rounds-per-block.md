# Less work per block: batches, syncs, signatures and the interval

## Problem

A node should take 0.29 core at 12,500 entries a second, and took about 0.55. [The last profile](event-loop-cost.md) put 10 of a block's 16 ms down to fixed costs, and guessed that most of them follow the number of batches.
That guess was wrong.

## Counts

The mean node's work for one block among 45 members at 12,500 entries a second. `bin/testkit sweep` now prints these counts as `per-block`.

| | Before | Chunk and vote in one batch | Also the new interval and parity |
|---|---|---|---|
| Blocks a second | 40 | 40 | 25.5 |
| Batches sent | 133 | 92 | 96 |
| Packets sent | 478 | 439 | 576 |
| Signature checks | 107 | 107 | 108 |
| Writes of the vote state | 2 | 2 | 2 |

Real processes at 8,000 entries a second sent 131 and 91 batches per block, and wrote the vote state twice. Heartbeats and acknowledgements already had no batch of their own, nor had plain checkpoint votes:
each was under 0.3 per block in the simulator, and heartbeats 1.3 at 1,000 entries a second. The write that only clears the early tip shares the lock's.

## What a block costs

45 processes on the `wan` profile at 8,000 entries a second, with data on tmpfs, on 23 Xeon cores that other work saturated. A patched build switched its settings every 7 s in one warm shard.
Figures are the median node's ms of processor time per second, without the compilers.

| Interval, ms | Chunk and vote | Event loop | All threads | Syncs of the segment per block |
|---|---|---|---|---|
| 30 | Apart | 193 | 284 | 1.2 |
| 30 | Together | 192 | 275 | 1.1 |
| 40 | Apart, twice | 175, 176 | 256, 259 | 1.2, 1.1 |
| 40 | Together, twice | 170, 173 | 242, 257 | 1.2, 1.1 |
| 62 | Together | 143 | 215 | 1.7 |

**A block costs 3.9 ms there, and about 155 ms a second do not depend on the blocks.** A node woke 910 to 1,010 times a second at every interval. By the profile, a block's 3.9 ms are:

| ms | Work |
|---|---|
| 1.3 | Signature checks: 0.5 for bundles, 0.4 each for prepare and checkpoint votes |
| 0.55 | Committing it: the store, receipts and a dozen observers |
| 0.35 | The escrow, and two signatures |
| 0.3 | Two writes of the vote state, on tmpfs |
| The rest | About 150 messages, and the passes of `Replica.advance` |

## Changes

Latencies are p50 / p99 in ms, from the simulator's resource model at 12,500 entries a second, one seed each. Bytes are per entry byte, for the median and the busiest node.

| Change | Its own gain | Latency | Bytes |
|---|---|---|---|
| None | | 111 / 132 | 1.71 / 1.78 |
| A relayed chunk waits up to 4 ms for its prepare vote (`RelayCoalescer`) | 31% fewer batches, but **only 0 to 3% of the event loop** | 112 / 133 | 1.71 / 1.77 |
| Blocks every 33 ms; not chosen | 37 ms a second, by the cost above | 120 / 145 | 1.64 / 1.70 |
| **Every 40 ms** | 58 ms a second | 124 / 153 | 1.62 / 1.70 |
| Every 50 ms; not chosen | 77 ms a second | 130 / 162 | 1.62 / 1.69 |
| At 40 ms: a chunk may be lost with 5.5% instead of 3% | 3% of the bytes | 125 / 154 | 1.57 / 1.65 |
| **Also `k` = 34, and busy members omit 1.75 times as many relays** | 3% more | 127 / 157 | 1.53 / 1.59 |
| At 40 ms with the old parity: `k` = 31; not chosen | | 122 / 150 | 1.74 / 1.78 |
| Likewise `k` = 35 | | 128 / 159 | 1.53 / 1.58 |
| A checkpoint record waits 75 ms for the next block's sync, instead of 30 | 0.7 syncs per block at light load, by the table above; not timed | | |

**This trades 16 ms of the median latency for processor time and bytes,** because those are paid all day. `block_interval_millis = 25` and `data_chunk_percent = 75` select the other side.
The interval still falls with the square root of the load: 62 ms up to 5,000 entries a second, and 25 ms from 32,000. At 4,000 entries a second that costs 15 ms for a third fewer blocks.
At 1,000 the busiest node sends 2.40 and 2.53 bytes on two seeds, against 2.66.

A second run, at 12,500 entries a second, alternated the defaults with 25 ms, `k` = 33 and separate batches. The machine had a load average of 150 and the compilers were still busy, so it shows only the direction.
The defaults cut 13 to 14 blocks a second, since they yield to saturated processors, and the event loop took 152, 160 and 147 ms a second. The other settings cut 29 to 34, took 167, 170 and 192, and once refused 1,894 appends.
Over the whole run the busiest node sent 1.61 bytes per entry byte. No idle machine has measured the interval's curve.

With all changes of the same day, one pair of runs on 45 machines with the same leader gave 0.46 core at peak against 71dec37a's 0.71, a p50 of 162 ms against 189, and 1.59 bytes per entry byte. At 1,000 entries a second it was 0.23 core against 0.51.
Their hosts withheld 0.7 core on average. **The targets of 0.29 and 0.15 core, and of a fifth less at the median, are missed.** By the costs above, even blocks 62 ms apart would save only another 35 ms a second at peak.

## What the scenarios found

| Finding | Cause | Fix |
|---|---|---|
| Ten narrow members in a bare quorum carried 4,000 to 4,760 of 5,000 entries a second, with a p99 of 1 to 3 s, before these changes too. The test had passed on its one seed | A block's burst at their downlinks passed for congestion, since only half of its transmission time was excused. Their pacing rates fell to a third of their links | All of it is excused: 4,910 to 4,960, and 500 ms, on four seeds. Shorter chunks, of 4 or 6 packets, gave 4,340 to 4,790 |
| After that fix, one of four seeds still fell to 1,500 a second, with empty links | Three nodes had learned a random loss of 0 from their best 30 of 44 paths. With only 30 left, the true 2% passed for congestion at any rate | A node forgets that estimate when a quarter of its paths are gone: 4,890 to 4,970 a second and 380 to 750 ms on eight seeds |
| A backlog drained more slowly after a change of leader | The outage lowers the measured throughput, which lengthened the interval | A leader that takes over a load has the shortest interval for 2 s |
| One or two of six seeds still handed over after a delay of 60 ms at the new leader, as before | When the delay ended, packets overtook each other and were reported as lost. That loss confirmed a bottleneck, which is left in steps of 1% | A level delay that vanishes at once ends the loss sample (`PeerPath`). None of 12 seeds hands over; one has a second election |
| A configured interval of 125 ms held ten members to 4,500 entries a second, and complaints replaced every leader | A block has at most a third of the window, and 192 KiB per chunk | Full blocks do not wait for it. Raising the window's share alone failed with four members |
| On processors 67 times slower than the reference, 2 of 24 seeds have an election, before and after | The leader's event loop never drains: heartbeats, repeated votes and forwards fill it | **None.** Repeating commit and checkpoint votes only to peers that lack their block gave 4 of 60, and with rarer heartbeats 5 of 60. Both were dropped; the first is a commit and its revert |

The seeded campaign then ran 3,000 new seeds, mostly with 4 and 7 members, and 400 with 22, where relays wait for their votes. None failed. No safety rule or message changed, so neither did the model.

## Not built

| Idea | Why not |
|---|---|
| Every commit vote rides on the next relay | It adds half an interval. Twice the interval adds as much, saves as many batches, and halves every other fixed cost too |
| It rides only if that relay is due within 4 ms | A tenth of one round's batches is about 0.2% of the event loop |
| No sync before an early vote, under a lease on the next heights | A node could lose a header that it has voted for, which P6 excludes |
| Sync the lock while its block is still being written, which saves 1 to 2 ms | The vote file records how much of the segment was synced. It would no longer cover the locked block, so damage to that block would pass for a torn write, and the node would forget a vote |
| The lock in the block's write | A new segment record of 2 KB per block, for every verifier to skip, to save 0.15 ms |
| Leave the election out of each write | Encoding and writing the whole state take 0.08 ms per block. The rest is the hand-off to the writer |
| Each bundle is checked by 29 nodes, so that every quorum has an honest one | The others would lock on an invalid block, which the next election must extend |
| Commit votes only to members that have entries in the block | At peak that is nearly all. At 1,000 entries a second it would save about a tenth, but halve the checkpoint rate from which the others time the leader |
| Keep the escrow's gain beside several liars, by comparing each seed with the own pad | A liar with a secret for each recipient passes that check. Remembering the members that random subsets convict would work for about three liars and gain them 15 ms, at 1 ms per search |

[The other checks](batch-verification.md#what-each-check-proves) are all needed, and their number per second now falls with the block rate, from 4,300 to 2,750.
The vector kernel is under half of their time. Cache misses in the tables take 13%, and inversions 9%.

## Left, in order

1. Measure the interval's curve on 45 machines. An idle processor wakes more slowly than a busy one, so a block, and a batch, probably cost more there.
2. The election on extremely slow processors. Its test passes only because none of its eight seeds is among the 7%.
3. A home node could send its bundles once per block, just before the leader cuts it. The leader receives 240 batches of them per block.
4. One inversion for all signatures of a batch, instead of one for eight: under 1% of a node.
