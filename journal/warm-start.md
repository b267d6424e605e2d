# What the compilers cost a new node

## Problem

After 40 s of load, the compilers still took a fifth of a follower's time, and its event loop ran much code that C2 had not compiled. The guess was that something kept recompiling.

## Method

45 nodes on the `wan` profile at 8,000 to 10,000 entries a second, four processors each for the JVM, on 23 cores of a Xeon that other work kept at a load average of 50 to 100.
Groups of six to eight nodes in one shard had different caches and options (`benchmarks/compare --mixed`). A figure is a group's median follower, in ms of processor time per second, from one run.
Equal groups differ by about 2%. A sampling profiler ran in every node.

## Cause

**The guess was wrong:** of 2,200 compilations by C2 in 90 s, 300 were repetitions. The cause is how JDK 25 uses the cache's profiles.

| In the training run, a method was | A node then |
|---|---|
| Compiled by C2 | Compiles it with C2 after 2,048 calls. At one call per block that is after a minute of load, in the measured period |
| Only inlined | **Interprets it for 20,000 calls** (`Tier0ProfileDelayFactor`), which is over eight minutes |
| Compiled by C1 | Keeps it in C1's code for 50,000 calls |

The training lasted 6 s however slow the machine was, so two builds of one commit had different caches. It had no loss, no fragments, no fault and no sealed segment.
Its client ran in the same JVM, and C2 waits until every class that a profile names is initialized.

## Options

From 40 to 55 s of load, in one shard:

| Cache and options | Total | Compilers | C2 since the start, CPU-seconds |
|---|---|---|---|
| The previous cache | 304 | 55 | 9.2 |
| The new training alone: 10 members behind lossy relays, counted in blocks, with a fifth of the thresholds | 323 | 80 | 11.3 |
| **That, C2 after 256 calls, and the interpreter for 400** | 266; 271 | 27; 32 | 12.6; 12.2 |
| That, and C1's code for 1,000 calls instead of 50,000 | 272 | 38 | 13.0 |
| That, and everything compiled at the start (`AOTCompileEagerly`, `SkipTier2IfPossible`) | 264 | 26 | 14.2, and 5 more of C1 |
| That, and 19 members in the training | 262 | 30 | 14.3 |

The training alone is worse, since it marks more methods as hot, which then all compile late. With the lower count an idle shard's heartbeats and empty blocks warm most of the code before any load.
The late starter, the handovers and the sealed segments were added to the training afterwards, and their gain was not measured. A build takes about 10 s longer.

**The work is moved, not saved.** That run idled for 35 s before its load. In two runs that idled for about 10 s, C2's queue was not empty after 40 s, because the saturated machine gave its thread a tenth of a core:

| Options | Total | Event loop | Compilers | C2 since the start |
|---|---|---|---|---|
| The chosen ones, at 35 to 55 s | 320 | 183 | 86 | 10.5 |
| The JDK's inlining limits, and no safepoints in counted loops | 421 | 181 | 195 | 17.8 |
| The chosen ones, at 40 to 60 s | 303 | 200 | 52 | 10.2 |
| C2 after 1,024 calls | 322 | 201 | 78 | 10.2 |
| Half the inlining, and fewer loop optimizations | 285 | 206 | 34 | 7.1 |
| The cache at a fixed address (`ArchiveRelocationMode=0`), for shared pages | 298 | 201 | 54 | 10.2 |

On 32 otherwise idle AMD EPYC threads, which 12,500 entries a second saturate, from 35 to 50 s of load; three runs without a profiler, of which the first was disturbed. Each variant with less inlining had its own cache.

| Options | Total | Event loop | Compilers |
|---|---|---|---|
| **The chosen ones** | 506, 482, 470 | 376, 392, 387 | 69, 31, 29 |
| Loops reach C2 after 25 times the iterations, so that fewer are compiled twice | 499, 481, 470 | 377, 398, 391 | 58, 20, 18 |
| That, and fewer loop optimizations | 503, 478, 473 | 377, 394, 395 | 59, 20, 18 |
| That, with half the inlining instead | 464, 478, 478 | 376, 401, 404 | 29, 14, 13 |

All were dropped. What they take from the compilers, the event loop pays, and it goes on paying.

## Result

Three cold starts at 12,500 entries a second on that machine, with a cold load generator:

| | Failed appends | The slowest second's p99 | Until the p99 stays under 0.6 s | Highest RSS, MiB |
|---|---|---|---|---|
| [Before](event-loop-cost.md#result), one run on another day | 0 | 6.5 s | 15 s | 484 |
| Now | 0, 0, 0 | 6.1 (the disturbed run), 2.6, 2.3 s | 15, 6, 5 s | 440, 434, 440 |

That build also had cheaper hashing and other send windows. **A cold start on a saturated machine still has two seconds of backlog.** A node needs about 10 CPU-seconds of C2, and JDK 25 cannot cache machine code.

## Spikes of latency

[An earlier entry](event-loop-cost.md#spikes-of-latency) guessed that the spikes every 10 s came from all nodes sealing a segment at once. They did seal their first segment at the same height, and later ones within an eighth of a segment.
Each node now draws every seal point. In the six runs above no spikes recur at that period: in the three warm ones, the p99 of a second was 173 to 236 ms, except for 276, 330 and 417.
The change was not measured alone, so this supports the guess and does not prove it.

## Left, in order

1. Separate the load generator's cold start and the send window's from the nodes', with a warm generator.
2. Each Vector API kernel first runs boxed, and C2 then compiles it twice. That is over a tenth of a start. The training cannot load that module, so the kernels' callers have no profiles either.
3. Cache machine code, once a JDK can.
