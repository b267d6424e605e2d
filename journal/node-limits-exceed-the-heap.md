# A node's limits added up to more than its heap

It comes from the project's own records ([processor-options.md](processor-options.md)). No node was seen to exhaust its heap this way.

**Cause.** Each queue bounded one member, but nothing bounded their sum. The clients of 44 other members could hold 352 MiB of incomplete
frames and 176 MiB of appends, and each auditor 8 MiB more. In one run a node without peers had 430 MiB of live heap from the frames alone.

**Fix.** Clients are not limited to `f` members, so their queues now have totals: 64 MiB of frames, and 32 MiB of appends plus 1 MiB per
member. With 45 members all limits then add up to 1,796 MiB, and the heap may grow to 2 GiB instead of 1.

| Rejected | Why |
|---|---|
| Only a larger heap | The sum had no bound in the number of auditors |
| One budget for all queues, within 1 GiB | Not built. Censorship timers need every honest node to hold a sender's whole window, and 44 such windows with their chunks are 352 MiB |

**Test.** `HeapLimitTest` adds up the limits; it does not fill the queues. `AppendBudgetTest`, and
`EndpointTest.closesAConnectionOfTheLargestBudgetWhenTheTotalIsExceeded`.

**Cost.** Peak RSS of four nodes on a busy host, in MiB, one run each:

| | 1 GiB | 2 GiB |
|---|---|---|
| Offered 60,000 entries/s | 366 to 540 | 500 to 709 |
| 40,000 entries/s, and one node catches up | 360 to 610 | 441 to 577 |

## What the sum omitted

An independent tester (a model) listed these.

| Omitted | MiB | Change |
|---|---|---|
| Forwards, and snapshot, payload and history replies. A queue below its limit takes one more message of any length, so 44 peers could hold 44 times 33 MiB | 256, and 99 while they are encoded or imported | A total for all peers, over which the longest queue's connection is closed |
| 39,424 connections of 45 members and 100 auditors. Both ends of one took 9,199 bytes in a run with 500 | 462 | Counted at 12 KiB |
| One submitted configuration per owner | 145 | Counted |
| `RecentBlocks` | 12 | Counted |
| `ChunkCache` | 0 | Only the commands that read S3 have one |

The heap may therefore grow to 3 GiB. Fewer connections would have fitted 2 GiB, but would let members lock out each other's clients. The effect on RSS was not measured.
The ledger state and the indexes are no queues, and use what the sum leaves. The systemd units set no memory limit.
The test of the new total is `MeshTest.closesTheLongestQueuesIfLongMessagesToAllPeersExceedTheTotal`.
