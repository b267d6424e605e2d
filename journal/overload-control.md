# Overload in a wide area

## Problem

The simulator and loopback clusters showed backpressure without elections. On 45 machines with `wan` (MTU 1500, where the test
network carries about 25,000 entries/s) the shard collapsed instead, and stayed slow after the load had gone. Each row below is one run of
10 to 15 s; [docs/performance.md](../docs/performance.md) describes the machines.

| Offered | Receipts a second | p50 / p99, ms | Leader changes |
|---|---|---|---|
| 18,000 | 17,552 from 44 generators | 244 / 739 | 0 |
| 25,000 | 25,083 | 339 / 6,115 | 0 |
| 35,000 | 2,823 | None | 4 |
| 70,000 | 1,231 | None | 7 |
| Then 12,500, and one member floods | 12,368 | 566 / 2,964 | 0 |

At 35,000 each node sent 9 bytes per entry byte. There was no single cause, but five loops in which delay creates traffic.

## Step 1: the leader's window and blocks

The leader kept 3 MiB plus half a second of throughput in flight, and a block could be a third of that. The simulator queues such a backlog
without loss; a real network drops it. The circuit breakers then moved the chunks to TCP, for up to 64 s, where 2% loss allows even less.

- In a wide area the window is now 3 MiB plus two of the fastest block times, and a block is at most 36 KiB per member. One machine needs
  the opposite, large and rare blocks, to save processor time, and its TCP has no loss. The leader tells the two apart by its fastest
  block. Only its own blocks count, because a follower that was paused sees a block and its votes at once.
- A breaker stays open for 8 s at most.
- All nodes sent their bursts to member 0 first. Each now starts with its successor.
- Home nodes share 6 MiB of initial window instead of 1 MiB each, which had put up to 45 MiB on the leader's link when a term began.

These four were measured only together:

| | Before | After |
|---|---|---|
| 25,000/s, p99 | 6,115 ms | 1,997 ms |
| Breaker trips per node at 25,000/s | 11 | 2 |
| A flooding member: worst p99 of the others | 3,693 ms, on a cluster that had collapsed before | 368 ms |
| Leader crash: longest gap in receipts | 2,474 ms | 1,730 ms |
| Leader changes above capacity | 4 at 35,000/s | 0 at 50,000/s, but blocks were half empty (about 15,000/s, estimated from the bytes sent) |

The cost: when liars stretch the block time to several times the fastest, the small window limits the rate, and a backlog drains slowly.

## Step 2: the client's window (failed alone)

The guess was that clients caused the half-empty blocks: a 4 MiB window at a fair share of 0.5 MB/s waits 8 s, so every client
took its node for stalled and resent everything elsewhere. The window now shrinks while receipts take over 1.4 s. That alone gave 7,622/s and
four leader changes for censorship at 50,000/s. It stayed in, as it is needed once the rest is fixed.

## Step 3: resending and escalating what merely waits

A home node resent a bundle that no block had carried after about 0.8 s, but kept a second's worth queued at the leader, so under overload
nearly everything went twice. It also counted the time in its own window as censorship, and one escalation costs 44 copies to the peers
and up to 44 more to the leader. Now nothing is resent while blocks carry the producer's earlier bundles, the escalation timer starts at
the first transmission, and a client sends nothing new while its oldest bundle is late.

Three shards on 45 machines at MTU 9000 delivered 72,413/s of 75,000 offered, and 69,740/s of 150,000. Throughput held, but there
were five leader changes, and 15 MB/s of TCP traffic per machine.

## Step 4: the size of a bundle

A client with a backlog signed bundles of 512 KiB. They are too large for the datagram path, they make an escalation 22 MB, and with three of
them to a block each member's turn comes about once a second, which is the escalation delay. Bundles are now at most 64 KiB. The leader
concatenates a producer's bundles, so followers check no more signatures than before.

**This step was not measured at twice the capacity.** With it, and with a code rate of 73% above 16 MB/s, 12 shards delivered 292,572/s of
300,000 for 60 s without a leader change.

## After the smaller client bundles

One shard of 45 machines at MTU 1500, 50,000/s offered for 30 s, one run. It delivered 23,700 to 33,000/s for the first 16 measured seconds with no
censorship suspicion ending a term. Then the leader was deposed for lack of progress, its successor handed over by verdict 8 s later, and
throughput was 1,300 to 9,800/s for the last 7 s. The cause of the first stall was not found.

The slow recovery fits a guess that is not yet tested: a client leaves its node after 2 s without a receipt, each node that it has tried keeps
its bundles for 30 s, and all of them forward those copies to every new leader. Dropping a producer's queue when its connection closes would
remove the copies.

## Step 5: the cause was unfair selection

That guess was wrong about the trigger. With copies dropped, and clients kept at home during a pause, two runs at 50,000/s still collapsed: 17,470/s
with three leader changes and 17,740/s with one. The second logged every escalation and the leader's duplicate bytes. It showed 236 escalations,
which began six seconds before any stall and came first from the *smallest* members. They raised the leader's duplicates from 1 to 46 MB/s.

The leader gave each member one bundle before any got a second, and started afresh in each block. A block of 1.6 MB holds 25 bundles of 64 KiB, so
under overload that first pass never ended. A small member, whose bundles hold an entry or two, then got about 2 KB per block. It was in fact being censored.

Now a member's excess carries over to the next block (start-time fair queueing). Two smaller changes came with it: a member that gets its share of a
new leader's first two seconds does not escalate, and a client does not leave a node that is working through its backlog.

| | Before | After |
|---|---|---|
| Simulator, a small producer among six large ones, this change alone: receipts in 4 s, and p50 | 107, 2,078 ms | 569, 429 ms |
| 45 machines, 50,000/s for 25 s: receipts a second | 17,740 | 27,578 |
| Leader changes, escalations | 1, 236 | 0, 1 |
| p99 of the median member | 7,176 ms | 1,280 ms |

## A lost backlog

Simulator seed 22136794 exceeded P8: after a timeout a home node resent 128 KiB, and waited for another timeout before the next. If the leader
takes exactly what was resent, the rest now returns to the window, as in TCP's go-back-N. After one second of lost forwards, the first new receipt
comes in 1.2 s instead of 12.6 s (`RegressionTest`). Resending everything at the first timeout was rejected without a run, since a leader that is merely slow
would get a second copy of its whole queue.

## Step 6: a rate limit, because the quorum hides the slowest third

Runs of 20 and 25 s held after step 5. A run of 40 s did not: 26,000 to 38,000/s for 22 s, then eight leader changes, 21,525/s in all. Each node's breakers had
tripped 21 times on average. The window follows the 31st-fastest node, so up to 14 others are driven past their capacity, move to TCP and pull what they lack
from the rest, until the quorum itself gives way. A smaller window cannot help: any window that keeps the 31st node busy does the same.

`RateLimit` therefore watches the peers that lag: it starts at 28 MB/s, falls by 4% each quarter second while more than `f / 4` lag, and otherwise rises by 0.4 MB/s each second.
It never falls below 22 MB/s, because liars can pretend to lag. On the same machines, 50,000/s for 55 s then gave 24,239/s, no leader change and 3 breaker trips per
node. The cost is throughput: the shard no longer reaches the 33,000/s at which it used to break.

## Readers

The independent promise check pulled about 6 MB/s from every node of 45 two-core machines. With no fault injected, blocks slowed to three a second and four leaders were
deposed for censorship. Nodes now give each reader about 500 KB/s while blocks take 400 ms or more.
That did not cure it; see [promise-check.md](promise-check.md).

## A false lead: the lower code rate

Two more runs of 45 s at 50,000/s kept their leader, but saved 21,404 and 19,922/s, the first ending at 13,000/s. They sent 2.5 and 2.8 bytes per entry byte, so the guess was that
overload sets off the lower code rate meant for liars. `2b6797f` ignored those signals above 16 MB/s:

| With `2b6797f` | Result |
|---|---|
| 50,000/s, first set of machines | 23,379/s, no leader change, 2.25 bytes |
| 50,000/s, second set, where one machine lost over a core | 18,180/s, one leader change, 2.73 bytes |
| 14 flooding liars at 12,500/s, where an honest machine lost 1.5 cores | 3,866/s, two leader changes; two earlier runs without the change had held |

With 14 liars every honest node is needed, so the starved machine may explain the last row by itself. The runs do not separate the two causes, and the change was reverted.

## Step 7: the real capacity

The sag came from the loops in [busy-hosts.md](busy-hosts.md). Without them, 50,000/s for 45 s never reached a limit: the rate limit just rose from 28 to 45 MB/s. It now
rises 2.5 times faster. Each row is one run on the same 45 machines.

| Build | Offered, for 100 s | Receipts a second | Elections | What happened |
|---|---|---|---|---|
| As above | 90,000/s | 16,910 | 0 | Four nodes fell behind at 46 MB/s and could not catch up, so the limit fell to its minimum, twice as low. Clients also signed entries just before their timeout: half of what was saved gave no receipt |
| The limit falls only for each further lagging peer. A client fails an unsent entry whose receipt would be too late | 80,000/s | 32,246 | 2 | Steady at 40 MB/s between the elections |
| The same again | 80,000/s | 39,026 | 1 | |
| The leader repairs a lost block with one chunk per follower | 80,000/s | 43,005 | 0 | |
| The same processes, next 60 s | 95,000/s | 45,433 | 0 | Every second between 41,000 and 48,000 |

Each of the three elections followed a burst of loss on the leader's own link. No follower could decode the block, so all 44 asked the leader for most of it: up to 70 MB for a block of 1.6 MB,
served at 32 MiB/s, which outlasted the progress timeout. Sending each follower its own chunk again costs as much as the first time. Sending chunks reliably was rejected without a run, since it would add parity to
every block.

## The result in release 0.2.0

A congestion controller has since replaced the rate limit ([docs/protocol.md](../docs/pacing.md#congestion)).

One shard carries 39,000 to 45,000/s on this network, once the leader's rate limit has risen from 28 MB/s, which takes about 20 s of such load. **A sudden load above
about 26,000/s queues until then**: at 35,000/s, 11% of the first measured 10 s timed out after 6 s, all of the busiest member.

| Offered | Build | Seconds | Receipts a second | Lowest and highest second after the rise | Leader changes | Highest RSS |
|---|---|---|---|---|---|---|
| 90,000/s, shortly after 14 nodes returned | `e3c13fc` | 28 | 39,295 | 35,000 and 43,000 | 0 | 587 MiB |
| 80,000/s, on other machines | Shortly before `a322b08` | 100 | 43,005 | 41,000 and 49,000, of every other second | 0 | 553 MiB |
| 95,000/s, next on the same nodes | The same | 60 | 45,433 | 43,000 and 48,000 | 0 | 604 MiB |
