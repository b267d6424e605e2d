# Where the time goes at full size

## Question

With all 540 nodes at 150,000 entries a second on lossy links, how much of an append's latency is propagation, computing, disk, and waiting for other nodes, and which nodes are last?
What changes at twice that load? One 32-core machine cannot answer: a single shard at its share of that load saturates it.

## Method

Commit 71dec37a with the tracer of `bin/testkit trace`, which times every eighth block at every node. One run: 50 s of load from a cold start, 60 s measured at 150,000/s, and after a pause 15 s and 30 s at 300,000/s.
`auditlog bench` ran beside the nodes, with its default entries and skew. Every receipt was found in the log.

180 virtual AMD EPYC machines of six cores ran three nodes each, in five sites of nine members, with round trips of 20 to 70 ms and 2% loss each way. Departures from the `wan` profile and from a full measurement:

- The MTU was 9000, since the links are tunnels in user space that cannot carry three nodes at 1500. They use the machines' cores too.
- **The machines were not chosen,** unlike those of [earlier runs](full-cluster.md). Other tenants took 0.7 core of the median one, and over 2 cores of 14.
- The nodes had no ahead-of-time cache, so their start was slower than a release's. The tracer's own cost was not measured.
- At 300,000/s one of the 180 generators connected too late and sent nothing, so 292,000/s were offered.
- Clocks were aligned by the fastest message in each direction between a node and its leader.

## The table

Times are ms, as p50 / p99. The limit is propagation alone: five hops, with the leaders and the skew of this run, each vote round waiting for the 31st node.

| An append | Limit | 150,000/s | 300,000/s |
|---|---|---|---|
| **From its planned time to its verified receipt** | **110 / 135** | **238 / 13,197** | **285 / no receipt** (4.7% had none) |
| The same, for the median member: p99 | | 445 | 604 |
| From the home node's first send to the leader | 18 / 35 | 29 / 662 | 31 / 480 |
| At the leader, until it sends the block | 0 | 22 / 253 | 27 / 135 |
| Until the home node has the checkpoint | 90 / 105 | 163 / 313 | 192 / 427 |
| These three together | 110 / 135 | 218 / 1,033 | 256 / 1,028 |

The last four rows have only the bundles that their home node forwarded and saw checkpointed. The rest of the first row is spent in the client and before the home node forwards.

| A block at 150,000/s, since the leader sent it | Limit for half | Half of the nodes | 90% | The last |
|---|---|---|---|---|
| The header has arrived | 15 | 25 / 42 | 40 / 67 | 74 / 816 |
| 31 prepare votes have arrived | 43 | 69 / 91 | 89 / 136 | 178 / 2,095 |
| Enough chunks have arrived | 43 | 69 / 96 | 86 / 133 | 149 / 1,572 |
| The block is validated and synced, and the commit vote sent | 43 | 80 / 111 | 115 / 171 | 163 / 370 |
| 31 commit votes have arrived | 66 | 124 / 166 | 145 / 206 | 239 / 2,003 |
| It is checkpointed | 91 | 163 / 208 | 185 / 282 | **29,164 / 104,432** |
| The same at 300,000/s | 91 | 190 / 288 | 217 / 392 | 1,400 / 35,532 |

A node that fetched a block later skips the earlier rows, so only the last ones show it.

| A node at 150,000/s | Median | 90% | Highest |
|---|---|---|---|
| Computing: its event loop, as a share of the time | 36% | 41% | 50% |
| Waiting for a core: its event loop, runnable but not running | 28% | 36% | 39% |
| Waiting for messages, the disk or a timer: the median's remainder | 36% | | |
| Computing: all its threads, in cores | 0.56 | 0.64 | 0.79 |
| On disk, beside the event loop: mean ms to sync a block, and a vote | 4.0 and 3.0 | 11 and 7.9 | 64 and 121 |
| Paused by young collections, as a share of the time | 0.8% | 1.4% | 3.4% |
| Sending, in Mbit/s; a machine's link carries about 1,100 for its three nodes | 157 | 182 | 212 |
| Its machine's idle cores, of six | 1.7 | 2.3 | 2.7 |

At 300,000/s the median node sent 304 Mbit/s, and took 0.54 core for 28 blocks a second instead of 35.

## Why the last were last

| Cores that other tenants took | Machines | Their generators' median p50 and p99 | Generators with a p99 over 1 s |
|---|---|---|---|
| Under 0.3 | 36 | 217 and 306 | 0 |
| 0.3 to 1 | 77 | 225 and 332 | 1 |
| 1 to 2 | 53 | 248 and 445 | 2 |
| Over 2 | 14 | 366 and 805 | 5 |

1. **A slower machine, and no way back.** 29 of the 540 nodes fell over 2 s behind, and 26 stayed there for most of the minute. The worst lost 0.7 to 0.9 s a second, until they were two minutes behind. Most of the slowest twelve were on machines that lost
   2 to 4 cores, but four were on machines that lost under one, and every one of them had half a core or more idle. There, fetching blocks is slower than the load, although it needs no votes.
2. **A backlog that drains slowly.** The p99 of 13 s is that of the two busiest members, on three machines that lost 2.1 to 4.1 cores. On the worst of them, the node of shard 7 kept up, and its forwarded bundles took a median of 0.4 to 1.5 s. A backlog of 15 s had built up before
   the forward during the warm-up, when 14,678 entries were refused, and needed 30 s more to drain. Whether the client's window or the forwarder held it was not traced.
3. **One election,** in shard 10 during the warm-up, with the cause `CENSORSHIP`. No leader censored. The second-busiest member's node in that shard was about 15 s behind at the time; whether it caused the suspicion was not traced.

## What follows

The median is 2.2 times the limit, and the tail is 100 times.

- **Nodes mostly wait, and each wait for a core is on the path.** The first hop costs 10 ms above its propagation, and each vote round 14 to 20 ms. An event loop that runs 36% of the time waits for a core 28% of it, beside idle cores. Each wake-up
  pays that wait, so fewer wake-ups and one hop less are the first things to try. The disk is 7 of the 163 ms.
- **The tail is a few slow machines, and the quorum hides them only from the other members.** A member whose own machine is slow needs catch-up that is faster than the load, a window that reopens quickly, and appends that leave a lagging home node.
- **The link is the next limit:** at 300,000/s three nodes send 910 of their machine's 1,100 Mbit/s.
