# Fewer batches, coding and failures, on 45 machines

## Questions

1. What do a node's processor time and an append's latency come to at 12,500 entries a second, against 71dec37a, under the same leader?
2. How much does coding history beside that load raise the p99?
3. How long does the slowest append wait through each failure at that load, and what happens at over twice the capacity?

One 32-core machine cannot answer them. 45 nodes keep it nearly busy at that rate, so the coder, a restarted node's compiler or a backlog saturates it: coding
more than doubled the p99 there, and the failure benchmark had to run at 5,000 a second. The smallest cluster that answers is one shard with a machine per node.

## Method

45 virtual machines of four cores in sites of 14, 11, 8, 5 and 7, on the `wan` profile, not chosen. Both builds ran one genesis of 71dec37a, and the new one, 8d723197, activated ledger version 4 at its start.
The genesis was drawn until its first candidate lay in the second site, because [the leader's site](four-hops-on-45-machines.md) matters as much as a hop. Other tenants took 0.5 to 0.8 core of the mean machine,
and 1.9 to 3.0 of the worst. Which machine was worst changed within minutes. The test took about 140 core-hours.

## Cost and latency

[docs/performance.md](../docs/performance.md#45-machines) has the three alternating pairs. At the medians a node takes **a third less processor time** at 12,500 entries a second, where the goal was half, and 55% less at 1,000,
where it was two thirds. The p50 is 17% lower and the p99 26%, where the goal was a fifth each. The worst member's p99 still reached 2.6 s, but no append failed in these runs.

## Coding

One run with a period of 20 s, in which 255,000 entries were coded during the measured 20 s: 0.62 core instead of 0.45, a p50 of 167 ms instead of 156 to 162, and a p99 of 537 instead of 258 to 341.
The median member's p99 rose by 16%. **The target of 10% is missed here too.** Its leader was another member of the same site, and its log check came after the nodes had stopped.
Coding costs 13 µs per entry and node, where the design assumed 3.4. It replays each range in full.

## Failures at 12,500 entries a second

Each cell is the p99 of the worst second, and the slowest append, in ms, of all members. A number in brackets counts failed appends. Every receipt was in the log.
The first two runs killed every third member. The others killed the 14 machines that had lost most processor time, **which is a choice.**

| Event | New | New | New, chosen | New, chosen | 71dec37a, chosen |
|---|---|---|---|---|---|
| None | 432, 1,476 | 440 [122] | 378, 465 | 300, 437 | 482, 717 |
| A handover | 1,352 [114] | 651, 842 | 466, 624 | 850, 1,211 | 577, 1,044 |
| The leader pauses for 2 s | [2,420] | [5,184] | 1,333, 1,400 | 1,048, 1,519 | 1,156, 1,624 |
| The leader is killed | 550, 1,134 | 602, 1,136 | 861, 898 | 636, 1,073 | 673, 1,023 |
| That node returns | 885 [144] | 535, 951 | 481, 799 | 328, 725 | 771, 2,032 |
| The busiest home node is killed | 513, 1,650 | 656, 803 | 713, 743 | 682, 894 | 2,126, 2,337 |
| It returns | 529, 993 | 1,132, 1,207 | [5,221] | [1,842] | [178] |
| 14 are killed: the first 3 s | [10,185] | [3,827] | [10,632] | 884, 1,195 | [559] |
| They stay down for 18 s | [114,017] | [29,411] | [12,866] | 639, 818 | 5,321, 5,415 |
| They return | [53,044] | [32,810] | [1,187] | 961, 1,034 | 941, 1,175 |

**The goals for failures are missed on these machines,** whose slowest append takes 0.4 to 1.5 s without any fault. The new build also refuses appends that 71dec37a would have delayed, so it fails more of them in the same stall.

- **With 14 down, a shard is as slow as its slowest node.** In the first run the quorum needed two nodes that had lost 2.4 and 2.9 cores, and that later fetched blocks which they had skipped. No receipt came for 4 s, and then about half the rate.
- **A restarted node needs 10 s to catch up.** In the last new run, the home node was 200 blocks behind when it listened, did not move for 3 s, and was current after 10. The 14 were killed one second later.
  In the run before, and with 71dec37a, its member was still slow at that time, so probably only 30 nodes were current. That was not traced.
- **A member's appends suffer while its restarted node catches up,** in four of five runs. In the last new run the refusals came while the JVM started beside the generator, before the node listened. The others were not traced.
- **A paused leader cost 3 to 4 s twice.** Once the next candidate was a starved node that did not win its election. The other time the term changed after 1.2 s, and that node won; the rest was not traced.

## The p99 on one machine rose

On 32 idle threads this code has a p99 of 382 to 441 ms, although the machine is no longer saturated. Builds from before [the longer interval and the lower parity](rounds-per-block.md) had 250 to 288, and 203, 225 and 426.
Those were not alternating runs, and the simulator predicted only 25 ms more. Bisect this first: the parity, `k` and the client's new window are the likely causes.

## Left, in order

1. A candidate that lags should decline at once, and a restarted node should start to fetch at once.
2. Trace the member whose node restarts, with its generator on another machine.
3. Profile the coder, and let it trust the node's own verified copy instead of replaying it.
4. A stall of 1.5 s should not end in refusals: the client's buffer and the node's admission both assume a shard that drains.
