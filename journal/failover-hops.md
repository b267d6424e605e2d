# The hops of a leader change

The slowest append of an unaffected member, in ms, in the simulator's resource model: 45 members, 12,500 entries a second, five sites, 2% loss and 1 Gbit/s. Without a fault it is 140 to 170.

## Trace

| A handover, ms after the request | Event |
|---|---|
| 111 | The last block has its checkpoint, and the nodes vote |
| 147 | The election. Only once it arrives do home nodes forward their bundles |
| 292 | The first block has its checkpoint. It and the election went over TCP connections that had been idle. The second block, cut an interval later, holds 15 entries |
| 390 | The block with most of the backlog has its checkpoint |

## Changes

| Change; each row adds to the one above | Handover | Killed | Paused |
|---|---|---|---|
| None, seed 1 | 406 | 400 | 1,083 |
| Bundles go to the candidate with the term votes, the second block does not wait, and the silence timeout does not wait for a tick | 357 | 379 | 1,056 |
| The election and the first block travel as datagrams with parity; seeds 1 and 2 | 346, 364 | 348, 318 | 1,034, 1,019 |
| The last block does not wait, and the checkpoint round is gone; seeds 1 to 3 | 353, 351, 345 | 325, 273, 298 | 1,041, 1,001, 1,025 |
| The goal | 250 | 400 | 700 |

The second row also fixed a stalled leader disk, which cost 634 ms with one ring. Early bundles are not sent on a limited link, where they would delay the votes, or after two failed terms.

**A paused leader cannot meet its goal.** A leader keeps its term through a pause of 500 ms. The suspicions and the votes take a hop each, the first block three, and the 8.5 MB that have queued take 100 ms of the new leader's link: about 780 ms.
In the trace the term changes after 630 ms, the first checkpoint comes at 820, and the block window needs 200 ms for the backlog.

**A handover** needs the last block, the votes and one more block, which is about 250 ms with no time for a large block. Now the last checkpoint comes after 102 ms, the election after 152, the first block, which is never prepared early, after 284, and the second, with 1.5 MB, after 312.

## Real processes

45 nodes at 5,000 entries a second shared 23 cores with other jobs, at a load average of 84 to 114. One run each **shows no gain**:

| Slowest append, ms | No fault | SIGTERM, twice | Killed | Paused |
|---|---|---|---|---|
| Before | 393 | 930, 703 | 997 | 1,534 |
| After the third row | 618 | 1,141, 730 | 952 | 1,529 |

There, 250 to 450 ms pass from entering a term to its first checkpoint. A likely cause is that the new leader runs its code for the first time, in the interpreter; that was not traced.

## The first term

A node casts no term vote in the term that it has recovered, so a first candidate that recovered last gave up its term at once. The test of a delayed successor then crashed a follower instead of the leader.
A candidate now stays while a quorum of other nodes can elect it.
