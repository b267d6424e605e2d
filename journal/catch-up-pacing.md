# Pacing of catch-up requests

The mechanisms below have been replaced; see [state-sync.md](state-sync.md).

**Problem.** One of four members, 2.15 GB behind, was not ready after 45 s in three of three starts. The last had fetched 27% of the entries:
13 MB/s, although three peers serve 32 MiB/s each. The machine had 32 idle cores.

**Likely cause.** `BlockServer` drops a request when the requester's token bucket is empty. `BlockFetcher` then waits 250 ms plus 1 s per 2 MB
of payload, and avoids that peer for 5 s, which empties the other buckets sooner.

| Option | Wiped node | Node that kept its disk |
|---|---|---|
| No pacing | 13 MB/s | Not ready after 45 s |
| The requester estimates its bucket at each peer, and asks only while it is at most 125 ms ahead of 8/9 of the rate | 2.0 GB in 30.2 s, 66 MB/s; its log verified | **The process ended in both runs.** The one whose log was read had `OutOfMemoryError: Java heap space`, 25 s after it listened |

Pacing was first reverted, because a slow node is better than one that exits.

**The heap.** Reading the code gave a cause. A node within 256 blocks of the head fetches signed headers backwards, and those have no checkpoint between
them. The fetcher always went as far as the next checkpoint, so it could hold 256 blocks of 6 MiB. Now a run of over 96 MiB without a checkpoint does not count as
linked, so the node asks for certified ranges, and the fetcher stops at 192 MiB. No heap dump confirmed the cause, and no automated test covers it.

**Decision.** Pacing is back, with that bound. A node that kept its disk caught up 1,478 MiB in 30 s, and 1,757 MiB in 31 s with a heap of only 400 MiB.

## Returning at peak load

**Problem.** On the full cluster a restarted member took 8 to 22 s to catch up, and the p99 was seconds meanwhile.

**Method.** Three shards of 45 on 45 six-core machines, 37,500 entries/s, wide-area delay, 2% loss, MTU 9000. Nodes are down for 6 s and take 4 s
to start. Each row is one run on its own machines or build, so only large differences mean something. An attempt with 22 nodes and the
user-space switch on one shared machine (load average 80) only measured the machine.

| Build | One member returns: worst p99 of a second | 14 return: the same, and seconds over 500 ms | 14 return: median time to ready |
|---|---|---|---|
| The release, on 12 shards, with failures overlapping | 2.5 s | Seconds, for 21 s | Not comparable: it reported ready while behind |
| 1. A lagging node refuses appends, and is not counted as a voter or relay; a client races three nodes | 552 ms | 1,240 ms; 16 s | 22.5 s |
| 2. No chunks for a node over 128 blocks behind, no prepare tally there, longer request timeouts; also two vote rounds instead of three | 357 ms | 1,407 ms; 8 s | 19.6 s |
| 3. A shared rate, and ranges before backward headers; the cluster was only 26 s old | Not run | 819 ms; 4 s | About 16 s (12 nodes) |

**The member's wait was not catch-up's fault.** A node took appends once it had reached the height that it saw at its start, which was by then
10 s old, and its clients came home to wait. Step 1 fixed that without making anything faster.

**The guess was that TCP at 2% loss limits catch-up.** It does not: 44 connections delivered 30 to 60 MB/s. The limit is the event loop of a
new JVM, which was running or waiting for a core 90% of the time and spent most of that on live traffic: 22 MB/s of chunks that it dropped, and
prepare votes that it could not use. A node that needed an estimated 200 MB received 340, because requests timed out behind each other.
So catch-up over datagrams, the plan, was not built; it would have put bursts into the socket buffer that votes share.

**Faster made the p99 worse.** After step 2 each of the 14 fetched 59 MB in one second. Headers fetched backwards from a new block have no
checkpoints between them, so the whole gap counted as one run and the fetcher asked for all of it. By estimate that added 80 MB/s to each serving
machine's link, whose limit was 126, while the quorum needed every one of its 31 nodes. Limiting the servers was rejected: a dropped request
costs the requester a timeout. Instead each requester counts the peers that do not vote and takes its share of 192 MiB/s, at least
20 MiB/s. That floor rises with time, so liars and heavy load cannot keep a node behind, and a stalled shard lifts the sharing.

[full-cluster.md](full-cluster.md) has the result on 540 nodes.

## The block interval while members return

**Problem.** While over `f / 4` peers lagged, the leader cut blocks four times less often, to spare their processors. That, and not the catch-up traffic, set the others' latency.

**Method.** Simulator with finite links and processors, 45 members, 12,500 entries/s, five sites, 2% loss. 14 followers are cut off or killed for 6 s. The figures are the others' p50 / p99 in ms
until all are back, and that time.

| Longer interval while several peers | After a split | After a restart |
|---|---|---|
| Lag; seed 1 | 162 / 249, 18 s | 157 / 249, 11 s |
| Lag with saturated processors; seeds 1 and 2 | 122 / 165, 21 s; 129 / 182, 22 s | 122 / 174, 10 s; 123 / 183, 12 s |
| Lag by under 2 s, or by more with saturated processors, a slow disk or a saturated link; seeds 1 and 2 | 118 / 214, 25 s; 130 / 182, 18 s | 119 / 169, 12 s; 125 / 188, 11 s |

**Decision.** The third rule. The second failed four tests, of slow disks, claims of narrow links and the first second after a crash. Both keep the protection for a new JVM, which the simulator
does not model. Faulty members can claim saturation, and gain what they gained before. The worst single second has a p99 of 281 to 308 ms, around the handover to a central member.

A handover to a central member in the middle of the catch-up raised the slowest append from 338 to 534 ms, so it now waits until at most `f / 4` peers lag.

**Not solved.** Some returning nodes fetch only 2 to 20 blocks a second for their first 5 to 10 s, and then over 200. The cause was not found.
