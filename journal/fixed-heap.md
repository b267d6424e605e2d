# A heap that only live data enlarges

## Problem

A node may take 512 MiB. It took up to 705 at peak load and 1,468 under overload, although a follower's live data is about 55 MiB, and an overloaded leader's was 74 in a heap dump.

G1 doubles its heap when pauses take over 1 or 2% of the time, which they do on a busy machine. Two controllers then requested collections and changed its options to shrink it again, a second later.
JDK 25's G1 has no soft limit, and a hard one would let faulty members end the process ([the queues' limits](node-limits-exceed-the-heap.md) add up to 2.9 GiB).

## Decision

The heap starts at 272 MiB, and options take away every reason to grow but a failed allocation. Both controllers are deleted. The rest of the JVM has about 190 MiB: 61 of the mapped cache, 40 of code, and up to 45 during one compilation, so C2 has one thread on any machine.

The highest heap capacity in MiB, in a program that passes payloads of up to 4 MiB through a queue; one run each:

| Options | 30 MiB live | 80 | 130 | 180 |
|---|---|---|---|---|
| The previous ones, without the controllers | 1,184 | 2,768 | 2,864 | 2,240 |
| A minimum of 288 MiB, no free ratios, growth by one region | 320 | 416 | 448 | 464 |
| That, with regions of 4 MiB instead of 16 | 292 | 340 | 372 | 364 |
| **With regions of 1 MiB** | 290 | 295 | 307 | 314 |

With small regions a payload is never copied, and pauses took a quarter of the time. They had been rejected while the heap was free to grow. `GCTimeRatio=0` silently means 12.

Real nodes still exceeded the limit, because their bundles and frames are shorter than a region, and are promoted. After a marking, G1 spreads its work over eight mixed collections and starts no marking meanwhile,
so the garbage of three seconds piled up. Four members that saw 32 processors were offered twice their capacity for 30 s, and one was stopped for 10 s; the highest RSS in MiB:

| Options | Leader | Followers | The node that catches up |
|---|---|---|---|
| The last row above, at 272 MiB, in two runs | 548; 549 | 421 to 449 | 652; 626 |
| One mixed collection, marking at 45%, and a young generation of 64 MiB instead of 96 | 454 | 414, 423 | 474 |
| **Marking at 60%, and no concurrent refinement** | 476 | 444, 467 | 460 |
| The same, with entries of 100 bytes | 459 | 416, 451 | 456 |

At 40,000 entries a second in a shard of 45, marking at 62% instead of adaptively saved 6.5% of a node's time, and no refinement 2.7%; both were measured with the larger young generation.
At 10,000 a second on the `wan` profile, followers had at most 401 MiB and the leader 447, with a profiler. Beside 200 stalled readers, a leader of four had 340.
An independent tester (a model) overloaded four nodes with entries of 64 KiB and paused one: 450 to 485 MiB, against 492 to 706 before. **One run reached 533,** after an overload with entries of 256 KiB, and was not repeated.

## Cost and limits

- A node no longer returns its heap after load, and an idle node of four has 235 MiB instead of 175.
- **The bound holds while live data stays below about 170 MiB.** No test shows that honest peers cannot exceed that: the limits of an overloaded leader (pool, forwarder, appends, blocks) and of unread responses add up to more, though no run filled them together.
  Faulty members can, up to the 3 GiB.
- `HeapCapacityTest` covers payloads that have regions of their own. For shorter ones the bound depends on marking keeping up, which is a matter of timing.
