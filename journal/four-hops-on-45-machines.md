# Four hops and cheaper blocks, on 45 machines

## Question

What do a node's processor time and an append's latency come to at 12,500 entries a second, against 71dec37a, when nodes do not compete for cores?

One 32-core machine cannot answer. Both builds saturate it at that rate, and then lengthen their block intervals by different amounts: both took 0.53 core per node,
71dec37a with about half as many blocks. The smallest cluster that answers is one shard with a machine per node.

## Method

45 virtual machines of four cores in sites of 14, 11, 8, 5 and 7, on the `wan` profile, not chosen. Both builds ran the same genesis of 71dec37a, and the new one, 859138b2, activated ledger version 4 at its start.
Each run had 40 s of load from a cold start, 20 s measured, and then 10 s at 1,000 a second. [docs/performance.md](../docs/performance.md) has the figures at both rates.

| Run | Leader | Cores lost by its machine | p50 / p99, ms | The median member's p99 | Note |
|---|---|---|---|---|---|
| 71dec37a | Central | 0.2 | 177 / 519 | 207 | 44 generators |
| New | Remote | 0.2 | 169 / 569 | 195 | 44 generators. One node started late, so version 4 began during the warm-up. No log check |
| 71dec37a | Central | 0.9 | 179 / 357 | 219 | |
| New | Central | 0.9 | 223 / 490 | 403 | One node took 1.2 cores; not traced |
| 71dec37a | Remote | 0.1 | 205 / 363 | 243 | |
| New | Remote | 0.1 | 170 / 299 | 201 | |
| New | Remote | 0.2 | 175 / none | 234 | 17,138 appends of one member had no receipt |

With the same leader, the new build was 31 to 36 ms faster at the median three times, against one run of 71dec37a, and 44 ms slower once. I expected one genesis to give one leader, but a staggered start can cost the first candidate its term.

## Where the time goes

Mean ms from the nodes' stage histograms in the sixth run, at 38 blocks a second. The leader is in the last site.

| Home node | Until it hears of the block | Until 31 prepare votes | Until the checkpoint | In all |
|---|---|---|---|---|
| First site, 70 ms from the leader | 92 to 107 | 18 to 23 | 47 to 49 | 161 to 182 |
| Central site, 50 ms | 72 to 89 | 32 to 34 | 37 to 39 | 143 to 166 |
| The leader's site, 20 ms | 43 to 56 | 62 to 63 | 27 | 133 to 154 |
| The leader | 17 | 77 | 28 | 122 |

- Inclusion costs 22 ms above the round trip to the leader, of which 13 are half a block interval.
- At the leader, 31 prepare votes take 77 ms, where the round trip is 60 ms to the 31st node and 70 to the 32nd. The commit round then takes 28.
- **The leader's site matters about as much as the removed hop:** 25 of the 45 members are 60 ms or more from this one.
- A sync took 1 to 2 ms on a quiet machine, and up to 10 on one that lost 1.5 cores. One node was 1.8 s behind, and gaining, at 50 blocks a second.

## What is worse, or still wrong

1. **A starved member is now refused.** In the last run, the second-busiest member's machine lost 2.4 of its 4 cores. Its node sent almost nothing, and its generator, on the same machine, saved 448 of 1,312 entries a second.
   No answer took over 2.7 s, where 71dec37a made such a member wait 18 s. Why its window stayed so small was not traced.
2. **The highest RSS rose,** from 513 to 546 MiB to 590 to 705. Three healthy nodes had 360 to 450 in every run. The starved node of the last run had 573.
3. **Processor time fell by a tenth at peak,** not by half, although signatures fell from 35% of the Java samples to 10%. The lookup index and the escrow add about 10%, and [the event loop's profile](event-loop-cost.md) is flat.
