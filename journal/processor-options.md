# Options for processor time, each measured alone

## Problem

After [the earlier rounds](processor-time.md), a shard took 1.3 CPU-seconds per 1,000 entries at 13,000/s and 0.53 at its peak, against a target of 0.36. Several options
had been rejected only by argument. This round built them. **The target is still missed, and the peak has not moved.** A node does the same work in about 12% less time, and its
compilers need half as long.

## Method

45 nodes and the load shared 24 Zen 3 threads, on loopback and tmpfs. Groups of 6 to 15 nodes in one shard had different options, and so saw the same blocks and noise. A figure is a
group's trimmed mean, in milliseconds of processor time per second, **without the compiler threads**. Each pair of figures is from one run; equal groups differ by up to 2%.

A whole shard hides a gain: the leader shortens the block interval until the processors are as busy as before, so the gain appears as latency. Options that act on the receiver were
therefore switched on for all nodes, for 2 s at a time, with the interval fixed at 80 ms.

The rejected code is the commit "Add switches for the processor time experiments" and its revert.

## Kept

| Change | 13,000/s | 38,000 to 40,000/s | Cost |
|---|---|---|---|
| Huge pages | 338 to 316; 331 to 319 | 464 to 446; 418 to 407 | 13 to 18 MiB |
| A fixed young generation, here of 160 MiB | None | 420 to 407; the collector 25 to 10 | 55 MiB at moderate load |
| 96 MiB instead of 160 | None | 319 to 325, on a starved host | It lowers the highest RSS, see [Memory](#memory) |
| Inlining limits of 100 and 1000 instead of 45 and 500 | 319 to 310; 314 to 300 | 407 to 394; 405 to 396 | 2 more CPU-seconds of compiling |
| A cache with method profiles | 338 to 319; the compilers 97 to 46 | None; the compilers 65 to 38 | 12 s per build, 64 MB, and one internal JDK method |
| Parsed entries as offsets, with no object per entry | None | None | With entries of 100 bytes: 399 to 393; 348 to 336 |
| The first, second and fifth together | 358 to 319; 356 to 314 | 449 to 407; 442 to 405 | |

Two more were not measured in a shard. The header and vote lookups fell from 28% to 7% of the consensus code's samples in the simulator, which is about 6 ms a second at 40 blocks a second.
The erasure code reuses its input buffer, which a profile at an MTU of 1500 had shown among the two largest sources of garbage.

**The cache.** `--add-modules=jdk.incubator.vector` disables linked classes and profiles, so a node now loads that module after its start. The training run must not load it at all, or
the cache cannot be written. Seven nodes train in one JVM. The cache saves 0.5 to 1 of the 7 CPU-seconds until a node is ready, and 2 to 2.7 of the 21 until it has had 26 s of load. More
inlining spends most of that again; it was chosen because a node runs for days. So **the warm-up is barely shorter.**

## Signatures

The first three rows check nothing and are unsafe. They bound what any scheme can save.

| Variant | 13,000/s, from 330 | 40,000/s, from 450 |
|---|---|---|
| No prepare vote is checked | 321 | 437 |
| No checkpoint signature is checked | 318 | 435 |
| No bundle signature is checked | 309 | 429 |
| No checkpoint is checked for a block without the node's own entries | 339 | 450 |

The guess was that the checks were a quarter of the time, as in a wide area. At this block rate all of them together are 13%, and nearly every block has entries of every member.

| Option | Result |
|---|---|
| One vote for twice the entries, as an interval of 160 ms instead of 80 | 358 to 270. It is the only large lever, and adds 40 ms to the mean wait. A block costs 14 ms, of which the checks are about 4, so skipping only the votes would gain less for the same wait |
| Votes checked on the compute threads, ten at a time or singly, with 4 processors per node | The event loop 248 to 216 and 217; the process 386 to 417. Dropped. Its latency was not measured |
| `format/curve`, after the changes above, on 32 threads | 463 to 412 at 13,000/s (11%), 454 to 396 at 4,000/s (13%), 484 to 465 at 38,000/s (4%). It had to save 10%, and **stays** |

No voting rule changed, so the model is unchanged.

## Sends and wake-ups

Four periods each, at 13,000/s.

| Variant | Periods |
|---|---|
| None | 357, 358, 358, 359 |
| A relayed chunk waits up to 5 ms for the prepare vote | 358, 362, 362, 353 |
| The event loop sleeps 0.5 ms after a short read | 355, 355, 351, 349 |
| A heartbeat every 240 ms | 328, 364, 358, 352 |

All were dropped: the second gains 1.5% and delays every hop. How many datagrams the first really merged was not counted. A first run let the interval adapt, and could show nothing.

## Copies, hashing and indexes

| Variant | Result |
|---|---|
| Pooled reassembly buffers, so that a data chunk allocates nothing | 445 to 434 at 40,000/s with the old collector options; 403 to 400 with the new. Not worth a buffer that is valid only during a call |
| Off-heap payloads | Not built. SHA-256 of 1 KiB takes 741 ns from a direct buffer and 725 from an array, and the collector that they would relieve now takes 2% |
| `MessageDigest`'s overhead | 130 ns for 65 bytes, of which the two compressions are 80. AWS-LC takes 203. Forced inlining of the digest and the codecs: 445 to 443 |
| Inner tree nodes hashed in place, without objects | 445 to 434 in one run; with 100 bytes, 399 to 391 and then 377 to 381. Dropped as noise |
| No key index at all, which bounds any change to `IndexBuilder` | 445 to 439; with 100 bytes, 399 to 386 and 377 to 372. The index stays on the event loop |
| Radix sort when a segment is sealed | With 100 bytes, 399 to 395 and 377 to 374. Dropped |
| The JDK's AES-GCM | 330 to 341 |

## Other JVM options

| Variant | 13,000/s | 40,000/s | Verdict |
|---|---|---|---|
| The parallel collector, huge pages and a fixed heap | 338 to 315 | 464 to 419 | 1 to 3% better than G1 with the same, but it returns no memory and has long full collections |
| The serial collector, likewise | 332 to 312 | 435 to 408 | The same |
| `-Xms320m` | 338 to 344 | 464 to 440 | An idle node would keep it |
| That, with 1 MiB regions, so that payloads are never copied | 338 to 336 | 464 to 440 | 90 MiB more than the row above |
| The JDK's default inlining | 336 to 318 | 451 to 442 | 1% better than the chosen limits, for 4.5 more CPU-seconds |
| Lower C2 thresholds; no concurrent refinement; no heap shrinking; a tenuring threshold of 1; plain object headers; Netty without checks | None | None | |

## Memory

The shard was offered 70,000/s for 12 s, and one node of each group was frozen for 5 s. One run, on a starved host; the highest RSS of each node, in MiB.

| Options | Range | After 55 s idle |
|---|---|---|
| The previous ones | 368 to 481 | 197 |
| Huge pages, the cache, `-Xmn160m` | 419 to 496 | 208 |
| **The same with `-Xmn96m`** | 367 to 443 | 210 |
| `-Xmn160m`, and marking from 20% occupancy | 406 to 446 | 213 |
| `-Xmn160m -Xmx352m` | 440 to 491 | 214 |

Of the idle figure, 32 MiB are mapped files that the nodes of a host share, against 23 before. A heap limit is the only hard budget. No node failed with it, but it lowered nothing, and the
queues' own limits add up to more, so a flood would end the process. **There is still no single budget.** In each run below, one node of 45 reached 715 to 789 MiB. In the repetition it was always the leader.

## Result

The three builds ran alternately, in the order of the table's columns from the left. Stages of one cluster, as warm-up + measured seconds: 4,000/s for 8, 13,000/s for 17 + 7, 30,000/s for 4 + 6, and 55,000/s for 3 + 5.
Only this build has `--entry-bytes`, and ran the two stages of the second table before the last one. Above 13,000/s one member sent nothing, and receipts were not compared with the log. No leader changed.
"This build" is `4794fee` with the faster lookups. CPU is in CPU-seconds per 1,000 entries, with the compilers.

| | `3c921f4` | This build | Baseline (`bb2c0bb`) |
|---|---|---|---|
| Host wait, s | 27, 36, 30 | 108, 51, 7 | 12, 14, 12 |
| 13,000/s: CPU | 1.71, 1.71, 1.70 | 1.30, 1.27, 1.28 | 1.73, 1.73, 1.75 |
| p50, ms | 196, 198, 142 | 103, 94, 89 | 244, 237, 161 |
| p99, ms | 620, 626, 337 | 209, 176, 176 | 421, 437, 303 |
| 30,000/s: CPU | 0.63, 0.60, 0.56 | 0.60, 0.61, 0.59 | 0.77, 0.76, 0.67 |
| p99, ms | 352, 565, 288 | 687, 290, 250 | 4,911, 3,834, 559 |
| 55,000/s offered: receipts a second | 37,859, 30,270, 46,482 | 37,253, 43,787, 40,299 | 30,930, 25,246, 37,289 |
| CPU | 0.57, 0.72, 0.45 | 0.54, 0.49, 0.51 | 0.70, 0.81, 0.59 |
| Highest RSS of the median node, MiB | 397, 424, 432 | 426, 427, 403 | 491, 457, 489 |
| Of the largest | 594, 646, 690 | 767, 715, 789 | 656, 612, 646 |

| Entry | Offered | CPU | p99, ms | Roofline | Gap |
|---|---|---|---|---|---|
| 100 bytes | 170,000/s | 0.125, 0.114, 0.111 | 4,014, 893, 2,951 | 0.050 | 2.3 times |
| 1 KiB | 55,000/s | 0.54, 0.49, 0.51 | Overloaded | 0.225 | 2.3 times |
| 64 KiB | 750/s | 28.5, 26.4, 25.8 | 3,381, 773, 673 | 12.9 | 2.0 times |

The roofline is one run of `benchmarks/roofline`, which checks signatures with AWS-LC. It assumes full blocks, warm caches and no wake-ups. Of the 0.29 above it at 1 KiB, the groups' figures
put about 0.04 on the compilers, 0.01 on the collector, and 0.07 on the 10 ms per block that are not signatures. The rest was not attributed: no option above removed over 7% alone.
The gap is about equal for all three sizes, so it is not work per entry. The guess is that 45 processes evict each other from one cache; the machine has no counters to show that.

### Repetition

`3cd7b8c` also has the later changes to congestion control and the code rate. It alternated with `3c921f4` on a quiet host, with under 1 s of host wait per run.

| Offered | Measure | `3cd7b8c` | `3c921f4` |
|---|---|---|---|
| 13,000/s | CPU-seconds per 1,000 entries | 1.39, 1.38, 1.32 | 1.78, 1.69, 1.70 |
| | p50, ms | 78, 67, 72 | 107, 70, 72 |
| | p99, ms | 295, 279, 314 | 317, 248, 203 |
| 30,000/s | CPU-seconds per 1,000 entries | 0.59, 0.57, 0.56 | 0.58, 0.53, 0.55 |
| | p50, ms | 142, 122, 117 | 189, 183, 191 |
| | p99, ms | 298, 200, 178 | 296, 267, 312 |
| 55,000/s | Receipts a second | 45,734, 46,908, 47,987 | 40,891, 53,806, 52,148 |
| | CPU-seconds per 1,000 entries | 0.46, 0.47, 0.45 | 0.54, 0.41, 0.44 |
| | Highest RSS, MiB: the leader | 680, 701, 731 | 694, 703, 710 |
| | The median node | 376, 428, 396 | 430, 447, 437 |

**In two pairs of three, the peak is lower and the p99 at 13,000/s is higher than `3c921f4`'s.** That p99 is also 100 ms above the first series, on a quieter host; the cause was not found.
The gain per node does not reach the shard's figure at high rates. The lower p50 at 30,000/s suggests that it is spent on shorter blocks, but blocks were not counted.
No leader changed. The driver was not `benchmarks/processor-time`: its timeout was 5 s, and above 13,000/s it left out one member's load and did not compare receipts with the log.

[docs/performance.md](measurements-of-earlier-releases.md#processor-time-per-entry) has the later runs of `2a8c4a8`.
