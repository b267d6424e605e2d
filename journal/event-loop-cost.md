# What the event loop, the transport and the JVM cost a node

## Problem

A follower of 45 woke about 135 times per block, and 45 nodes saturated a 32-core machine on the `wan` profile. The goal, with cheaper signatures and fewer blocks, was half of 71dec37a's
processor time at 12,500 entries/s and a third at 1,000. **Both are missed.** The profile is flat, and no change below saves over a tenth.

## Method

45 nodes on the `wan` profile, one processor each for the JVM, data on tmpfs, on 32 idle virtual AMD EPYC threads. Figures are a median follower's ms of processor time per second, from 42 to 60 s of load.
Groups of nine nodes in one shard had different options, and so saw the same blocks. Every figure is from one run. Profiles came from async-profiler, with kernel stacks, on a shared Xeon at a load average of about 100.

**The machine stays saturated at 12,500/s, so a gain appears as more blocks and less latency, and not as idle time.**

## Changes

| Change | Its own gain | Cost |
|---|---|---|
| Poll the sockets at most every 40 µs per member (`CoalescingIoHandler`) | 543 to 493; the loop 408 to 357, its wake-ups 1,262 to 417 a second | Up to 1.8 ms per hop; not measured alone |
| Twice that interval | 486 to 480 | Dropped: it doubles the delay |
| `sendmmsg` and `recvmmsg` on reused native memory (`PacketVector`), instead of Netty's channel | Netty's frames had about 3% of the loop's samples, and are gone. `MeshBenchmark`, alternately on the shared machine: 0.160, 0.138 and 0.152 cores against 0.161, 0.191 and 0.151, which is within the noise | Datagrams need Linux |
| One or two parity rows without gathering, and no streams in the coder | Encoding a batch fell from 3.1% to 1.0% of the samples, while encrypting it stayed at 3%. Short chunks lost their parity meanwhile, so that overstates it. `MeshBenchmark` shows no gain: 0.154, 0.129 and 0.162 cores without it | A second kernel to compile |
| No streams or method handles in `MemberSet.iterator`, `Hash.equals` and `findSample` | Under 1% of the samples; not timed | |
| The `wan` switch forwards in passes of 0.8 ms | 3.0 cores for 28 blocks a second. Not timed alone; on the shared machine it took 2.3 cores for 8,000 entries/s before, and 1.8 for 12,500 after | A delay is off by up to 0.8 ms, with a mean near zero |

An earlier round slept after a short read, and gained 1.5% ([processor-options.md](processor-options.md#sends-and-wake-ups)). Its blocks were 80 ms apart, and that loop could not run a finished write or computation meanwhile.
This one parks the thread outside `epoll`, so a sender wakes nobody, while tasks and timers still wake it.

## Result

This build also has the signature escrow, the block rate that follows the load, and the lookup index, which takes 28 of its 492. Both used this build's switch and load generator. During the run of 71dec37a the host withheld 155 core-seconds, against 3.

| | 71dec37a | This build |
|---|---|---|
| 12,500/s: ms per second; blocks a second; ms per block | 444; 16.7; 27 | 492; 29.9; 16 |
| p50, and the highest p99 of each 3 s, in ms | 220 to 304; 306 to 501 | 147 to 177; 203 to 294 |
| From the cold start: failed appends; the slowest p99 | 27,861; no receipt | 0; 6.5 s, and under 0.5 s after 15 s |
| 1,000/s: ms per second; blocks a second | 454; 33.3 | 181; 16.0 |
| Highest RSS, MiB | 484 | 484 |

## The roofline

The floor of a block at 12,500/s is about 6 ms: signatures 1.7, kernel 2.0, disk 0.7, hashing 0.5, coding 0.4 and encryption 0.4. That is an estimate for warm caches and a core of its own, and a node takes 2.7 times as much.
At 8,000/s the loop's samples were:

| Share | Work |
|---|---|
| 15% | Signature checks |
| 13% | Hashing, coding and reassembly |
| 12% | Clients: TLS, admission, forwarding and receipts |
| 9% | The datagram socket's system calls |
| 7% | AES-GCM, over half of it per batch and not per byte |
| 6% | Committing a block |
| 6% | Admitting chunks, a quarter of it in `BlockHeader.equals` |
| 4%, 3% | Wake-ups, and the tick |

The guess that `Replica.advance` and `tick` were large was wrong. The guess for the rest is still that 45 JVMs evict each other from the caches; the machine has no counters to show that.

## The compilers

C2 takes 5 CPU-seconds in the first 40 s of load, and then still 60 ms a second. It compiles 1,500 methods, none with over 2% of the code.

| Variant | The first 40 s, CPU-seconds | Then, ms per second: total, loop |
|---|---|---|
| The defaults, in two runs | 20.5; 20.8 | 493, 357; 486, 362 |
| Inlining limits of 45 and 500 | 19.4 | 490, 379 |
| Four times the C2 thresholds | 20.7 | 484, 375 |
| The cache without its method profiles | 22.8 | 485, 366 |
| Four processors, and so compute threads (second run) | 20.1 | 525, 310 |
| The parallel collector; a young generation of 32 MiB (second run) | 20.9; 21.8 | 500, 360; 512, 369. Both had 570 to 650 MiB |

All were dropped, since what shortens the warm-up slows a node that runs for days. On the shared machine, `AOTCompileEagerly` and lower C1 thresholds gained nothing in the first 10 s.
With the compilers at nice 10, a node did not answer for its metrics within 3 s, which ended that run.

One cause of a slow start was found. Behind a long compiler queue HotSpot raises its thresholds, so the coding kernel was still not compiled after 12 s, and the scalar one took 13% of the samples. Its threshold is now lower.
The gain was not measured alone.

## Spikes of latency

[An earlier entry](cost-of-ledger-version-4.md) found spikes at 32 and 57 s, and guessed at deoptimization. A node's log showed at most 16 deoptimizations in a second, around the first sealed segment and the first scrub.

The next guess was the load generator, whose G1 pauses reach 40 to 170 ms. Three runs on loopback, from 14 to 67 s:

| Build and the generator's collector | Seconds with the highest p99 | Highest, ms |
|---|---|---|
| 71dec37a, G1 | 18, 26, 29, 30, 36, 49, 53 | 323 |
| This build, G1 | 21, 29, 33, 43, 46 | 247 |
| This build, ZGC | 19, 29, 30, 39, 42, 53, 54, 63 | 150 |

`bench` now uses ZGC, but **its pauses explain only a part.** No run had the spike at 57 s. The rest recur about every 10 s, in which this load fills a segment, and all nodes seal theirs at once on shared cores. That is a correlation, and was not tested.

## Memory

A follower had 496 MiB with 90 MiB of live objects, and a leader 820. G1 expands the heap when pauses take over 1 to 3% of the time, which they do on a busy machine, and then touches all of it. With a fixed young generation that saves nothing.
`HeapGrowthLimiter` now requests a concurrent collection when the capacity grows beyond 256 MiB, after which G1 shrinks it. On the shared machine the highest RSS was 429 MiB at 8,000/s; before, it was 454 at that rate and 706 at 12,500/s.
A lower `GCTimeRatio` was rejected by argument: a heap that shrank while idle would not regain its young generation.

## Left, in order

1. Time the socket and the parity kernel alone on an idle machine, and revert the one that gains nothing.
2. Send a relayed chunk and its prepare vote in one batch. That saves one of three batches, an estimated 5%, but delays the chunk by the vote's sync, and gives the vote the chunk's loss rate.
3. Train the cache with loss and an MTU of 1500, and warm the append path before the load comes: a cold start still has seconds of backlog.
4. Give each node a different segment length, to test and remove the remaining spikes.
5. Keep small computations on the event loop. Compute threads cost 8%.
6. Compare a chunk's header as bytes, and reassemble chunks in the block's buffer: a fifth of all allocation.
