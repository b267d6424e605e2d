# From one shard to 540 nodes

## Problem

Twelve shards must carry 150,000 entries/s with a p99 of 500 ms, in every shard. The budget allowed about 20 minutes on 180 machines, so
each step below ran once. [docs/performance.md](../docs/performance.md) has the figures.

## The bottleneck, step by step

1. **The test network's packet rate.** One node at 25,000/s and MTU 1500 kept its machine's tunnel thread 81% busy, so three nodes a machine
   needed larger packets. 540 machines at MTU 1500 were not tried, as they take over 6 minutes to start.
2. **The load generator's position.** A member's nodes run on four machines, and one generator per member would have reached three of
   them over a lossy link. `bench --shards` puts a generator beside each.
3. **Overload control.** The rehearsal, three shards on 45 machines, met the target at 37,500/s and showed elections at four times that
   ([overload-control.md](overload-control.md)).
4. **Starved machines.** In the first full run nine shards had a p99 of 368 to 887 ms. In the other three, 550,000 entries timed out: the
   third-busiest member's nodes and generator shared a machine that lost 880 core-seconds in 300 s to other tenants. The quorum did not
   notice, since blocks took 193 / 264 ms at the leaders. Failing over to another node cannot help a client whose own machine is starved.
5. **Parity.** A third of all bytes were parity, because a chunk was two jumbo packets and one more
   ([dissemination.md](dissemination.md)). That kept every tunnel near 70% of its limit, with nothing to spare for a slow machine.

The second run changed two things at once: no such parity, and the busiest members on the machines that had lost the least processor time.
The p99 went to 324 ms. Their separate gains are unknown. Figures that placement hardly affects moved less:

| | Run 1 | Run 2 |
|---|---|---|
| p50 | 257 ms | 235 ms |
| The median member's p99 | 358 ms | 317 ms |
| A block at the leader, p50 / p99 | 193 / 264 ms | 181 / 233 ms |
| Breaker trips per machine | 6.1 | 0.4 |

The guess before the runs was that something would appear only with 12 shards, such as the anchors between them. Nothing did: a node
costs 2.5 CPU-seconds per 1,000 entries summed over its shard, against 2.8 with three shards and 3.0 with one, at the smaller MTU.

At 300,000/s the tunnels carried 126 MB/s each, about their limit. The shards delivered 97.5% without an election, and the slowest machines fell behind.

The rehearsal's three shards, on a build without the early prepare vote, gave a p50 and p99 of 201 and 314 ms at 37,500/s, and 243 and 1,078 ms at 75,000/s.

## Failures at peak

Four failures were packed into 64 s, which was too tight. Fourteen members were killed 6 s after a site had returned, so the quorum needed
nodes that were still catching up: receipts nearly stopped for 3 s, and the run had 43 terms where the killed and cut-off leaders would explain
about 18. Nothing was lost, and the backlog drained at 190,000 to 210,000/s.

A returning node took 8 to 22 s to catch up, and its member's p99 was seconds meanwhile. The guess was TCP under loss; it was wrong
([catch-up-pacing.md](catch-up-pacing.md)).

## The third run

6. **Generators that gave no result.** The likely cause was that one which connected after `--start-at` gave up. It now joins during the warm-up,
   and all 180 reported.
7. **Starved machines, again.** Fourteen spare machines and a 7 s test before the run replaced the choice by hindsight.
8. **Rounds of votes.** The merged checkpoint round and the early prepare are the main changes since run 2. On one shard they took the p50 from
   213 to about 165 and then 138 ms.

| | Run 2 | Run 3 |
|---|---|---|
| 150,000/s: p50 / p99 | 235 / 324 ms | 147 / 219 ms |
| Mean cores per node | 0.70 | 0.57 |
| 300,000/s offered: delivered | 97.5% | All, with a p99 of 1.1 s |
| Breaker trips per machine at 150,000/s | 0.4 | 0.02 |

One leader was deposed 11 s into the warm-up, at height 173, while the JVMs compiled; the spare machines were being removed at about that time too. At 300,000/s
the busiest member's p99 was 2.3 s and the median member's 320 ms, so the limit is now on that member's machines or its path to the leader. It was not profiled.

The failures were 30 s apart this time, with a real loss of unsynced writes. One member and all leaders returned without a trace in the p99.
A site and 14 members did not. Worst p99 of a second while the 14 returned, by group of three shards on their own 45 machines:

| Shards | Worst p99 | Leaders deposed during this return | Most that one serving machine lost to other tenants |
|---|---|---|---|
| 0 to 2 | 534 ms | 0 | 1.0 core |
| 3 to 5 | 3,097 ms | 1 | 1.1 cores |
| 6 to 8 | 2,988 ms | 1 | 0.6 core |
| 9 to 11 | 1,144 ms | 0 | 1.2 cores |

Both long spikes are elections, 15 and 18 s after the restart, when the returning nodes were about to rejoin. A third election came 6 s after the site
had returned. Starvation does not separate the groups. The cause was not found. The suspects: peers resume chunks for a node at 128 blocks behind, which
adds 45% to their relaying while they still serve its catch-up; and the leader raises `k` as soon as returning nodes vote, although they fall behind
again. Next to try: raise `k` only for peers that have kept up for some seconds, and resume chunks for a few peers at a time.

## The fourth run

Commit `a322b08`, with the fixes in [busy-hosts.md](busy-hosts.md), on other machines than run 3.

| | Run 3 | Run 4 |
|---|---|---|
| 150,000/s: p50 / p99, and the worst shard's p99 | 147 / 219, 458 ms | 157 / 242, 259 ms |
| 300,000/s: p99 | 1,077 ms | 339 ms |
| A site returns: worst p99 of a second | 2.9 s | 1.8 s |
| 14 members lose power and return: the same | 2.9 s | **15.4 s** |
| Terms in the run with failures, most in one shard | Not recorded | 17 |

The expectation was that the last failure would improve too: on one shard, 13 returning members had kept the p99 under 400 ms. It was much worse, mostly in shards 0 to 2, whose p99s
over the whole run were 6.8 to 14.5 s against 1.7 to 3.8 s. One of their machines lost 3.3 cores during the run, and with 14 members down its nodes were needed for every block. The terms of shard 0
that were read ended by `TERM_START_NOT_CHECKPOINTED`, `CANDIDATE_SILENT` and `NO_ELECTION`, and there were about `f` of them, which is the length of a stalled run. So the likely cause is that its deadlines follow a
low estimate of a round of votes, taken before the quorum became bare. The simulator later reproduced the failure and refuted that guess ([bare-quorum.md](bare-quorum.md)). The run was not repeated.

Returning nodes also pulled a short backlog without pacing ([hedged-pulls.md](hedged-pulls.md#the-lookahead)). With that fixed, 14 nodes returning to one shard of 45 machines kept every second's p99 under 400 ms.
For at least 20 s the p50 was 225 ms instead of 167, probably from the longer block interval while peers lag. The site's return still costs the busiest member about a second, probably because the backlog takes its fair share under the leader's initial rate limit.
