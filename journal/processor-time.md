# Processor time per entry

## Problem

The targets are 0.36 CPU-seconds per 1,000 entries for 45 nodes on 24 cores, and half a core per node at 12,500 entries/s in a wide area.
Release 0.1.0 was documented at 0.74 to 0.87, and 0.8 core. **Both targets are still missed.**

Most of the first gap was the method. After 44 s of rising load instead of 15, the same release takes 0.58.

## Method

Whole-shard runs on a shared host differ by 30%, which hides a change of 3%. So each change was measured inside one shard: groups of nine
nodes ran different builds, and saw the same blocks and the same noise. Figures are a group's median, in milliseconds of processor time per
second, from one run on 32 AMD EPYC threads that other jobs also used, with data on tmpfs. Differences under 2% mean nothing.

## Each change

Each row adds to the one above.

| Build | 12,500/s, 33 blocks/s | 26,000/s, 6 blocks/s | Event loop alone, at 26,000/s |
|---|---|---|---|
| Release 0.1.0 | 587 | 465 | 308 |
| Signature tables ([signature-checks.md](signature-checks.md)) | 537 | 455 | 300 |
| Decrypting in place; codecs on plain arrays, without a string per entry | 528 | 437 | 284 |
| Decoding chunks in place; hashing while parsing; sending a burst in parts | 529 | 436 | 283 |
| Inner tree nodes hashed once; 16 MiB heap regions | 518 | 410 | 259 |

The fourth row gained nothing measurable, although the copies and the allocator left the profile. Their cache misses probably moved to the next
pass over the same bytes. The tmpfs writes took 110 ms a second in this run and 30 in the next table's, in every group.

Another run separated the last row, at 26,000/s:

| Variant | Total | RSS, MiB | Verdict |
|---|---|---|---|
| Before it | 381 | 348 | |
| Inner tree nodes hashed once | 373 | 353 | Kept |
| That, and 16 MiB regions | 353 | 295 | Kept. A payload over half a region starts a concurrent cycle, which rearms every compiled method's entry barrier: 4% of the profile |
| Those, and transparent huge pages | 335 | 324 | Rejected: an idle node takes 201 to 224 MiB after load, against 188 and a target of 200 |
| 4 MiB regions and `-Xms256m` | 358 | 378 | Rejected: the heap never shrinks to the idle target |

With 16 MiB regions a node uses about 25 MiB more at 12,500/s. Under overload the largest RSS was 810 to 980 MiB, against 540 to 710 for
earlier builds; the regions are the likely cause, but other changes came in between.

## Whole shard

`benchmarks/processor-time`, two builds alternately on an otherwise idle machine, three runs each, in CPU-seconds per 1,000 entries.

| Offered | First build | Second build |
|---|---|---|
| 36,000/s | Release 0.1.0: 0.99, 0.58, 0.61 | The changes above, and the checkpoint signature in the commit vote: 0.55, 0.54, 0.55, with a p99 of 327 to 598 ms against 2,155 or more |
| 44,000/s, overloaded | `b159523`: 0.98, 0.63, 0.62 | The adaptive bundle interval below: 0.67, 0.64, 0.58 |

Later builds lost that gain in five runs of six ([baseline.md](baseline.md#processor-time-on-one-machine)). Their busiest node sent
2.1 bytes per entry byte instead of 1.4, which matches `k` = 24. So on a saturated machine the leader seems to take slow peers for liars that
withhold chunks or votes. Whether the chunk requests of the cold start or `VoteLossMonitor` trigger it was not isolated. `216b05b` applies the lower rate only in a
wide area, which fixed it: `0da681c` sent 1.46 to 1.56 and took 0.55 to 0.57.

On 45 machines at 12,500/s, a build with the first four rows took 0.74 core per node, 30 to 45 s after its start, against 0.79 to 0.85.

## Bundle intervals and JVM options

The profile was flat, so each row again compares groups within one shard. Figures are milliseconds per second.

| Change | Gain by itself | Verdict |
|---|---|---|
| A bundle every 16 ms instead of 4. Half of the members had each interval, and then they swapped | Event loop: 20 and 23 of 380 at 12,500/s; 57 and 41 of 335 at 32,000/s | Kept, as a share of the wait for a receipt. The first attempt below was right, and its measurement was not |
| Default compiler thresholds, with less inlining ([jvm-options.md](jvm-options.md)) | About 6% in a node's second minute; nothing in the first 30 s | Kept |
| Slower heap growth (the same page) | 30 MiB; no processor time | Kept |
| Handwritten `equals`, `hashCode` and comparators for hashes, block ids and checkpoints | 6 of 468 at 12,500/s, none at 32,000/s. The profile showed 3% | Dropped |
| Netty's pooled allocator | None | Dropped |
| Checking a client's bundle on the event loop, on four cores | 8 to 18 of 460 | Dropped: a client could then delay votes |
| A `ForkJoinPool` for the compute threads, or only one of them | None | Dropped |

Compute threads cost 7 to 10% over doing everything on the event loop, because of the wake-ups and the colder caches. They stay, since they take 50 ms a second off the loop.

The block interval is the only large lever at 12,500/s. Doubling it to 50 ms saved a third on loopback and added 8 ms at the median
([baseline.md](baseline.md#processor-time-on-one-machine)). That was not run in a wide area.

**The first run on a fresh virtual machine is probably slow because the host backs its memory on first use.** Writing to tmpfs took 195 ms a second instead of 36 once a run
passed the most memory used so far. Filling and freeing tmpfs beforehand removed the slow first run in two series of three.

## What failed

| Attempt | Result |
|---|---|
| A busy producer's bundle interval follows the block interval, up to 16 ms (`d29ed42`, reverted in `959c546`) | The profile promised 7%. The runs above show no gain, though they were overloaded, which also merges bundles |
| The serial collector | 378 against 371 at 12,500/s |
| The JDK's default C2 thresholds | The event loop takes 7% less after a minute, but the run as a whole 5% more |
| The guess that a slow loopback shard counts as a wide area and caps its blocks | Wrong: its blocks were 4.5 MB |

## The limit

Two followers at 34,000 entries/s, after 65 s of load with a bundle every 16 ms, as shares of 11 µs per entry:

| Work | Share |
|---|---|
| SHA-256 of entries, leaves and tree nodes | 14% |
| Socket system calls and waiting for events | 13% |
| Checksum, copy and write to tmpfs | 10% |
| Signatures | 8% |
| AES-GCM | 5% |
| Erasure decoding | 4% |
| Allocating and filling the buffers of chunks and payloads | 4% |
| Compilers | 6% |
| Collector | 4% |
| Netty, parsing, consensus, clients and indexes | 32% |

The first seven rows are cryptography, the kernel and passes over the bytes, and take 6.4 of the 8 µs that the target allows. Meeting it would mean cutting everything else
by two thirds. 45 processes share one 32 MiB cache, so the same code is slower here than alone: a signature check takes about 30 µs instead of 19.

In a wide area the cost follows the block rate: at 34 blocks a second and only 4,000 entries/s, the event loop already takes 0.4 core, or 12 ms per
block. On 45 machines the release spent 25% on signatures, 27% in the kernel and 5% on AES-GCM, mostly per packet. The tables save at most 15 of those
25 points, so half a core needs fewer blocks, which costs latency.

Not tried in these two rounds: pooled payload buffers, because slices of a payload outlive its block in several modules; fewer wake-ups by delaying socket reads, which costs
latency; checking a block's signatures one per vector lane, which would save a third of their time by count of operations.

## Saturated processors

45 nodes and the load shared 24 threads of an AMD EPYC virtual machine (Zen 3 wherever the model was recorded), on tmpfs. CPU is in CPU-seconds per 1,000 entries.
Most variants were switched on for 5 s each in a running shard, on all nodes or on every second one. Each figure is from one or two such periods, so differences
under 3% mean little. The switches were not kept.

This work began with a regression. With the new congestion controller, one run delivered at most 27,800 entries/s at 0.78, against 37,900 at 0.57 for `3c921f4`.
Heartbeats and the message filter were about 2% of the profile. The cost was in policy: at 24,000/s the leader cut 15 blocks a second instead of 9, and a node sent 1.8 bytes per entry byte instead of 1.4.

### What was kept

A block costs every node about 10 ms, whatever its size. Each node now measures its *loop delay*, the mean lateness of its 50 ms tick, and sends it in its heartbeats.
The block interval is a multiple of the quorum's or the leader's loop delay, at most 125 ms with 45 members. At 13,000/s, in two runs:

| Multiple | Interval, ms | CPU | p50 / p99 of the median second, ms |
|---|---|---|---|
| None | 27 | 1.91 | 384 / 914 |
| 5 or 6 | 39 to 45 | 1.57 to 1.67 | 81 to 86 / 128 to 152 |
| 8 | 42 to 44 | 1.51 to 1.56 | 73 to 77 / 121 to 141 |
| **12** | 47 to 68 | 1.22 to 1.35 | 64 to 87 / 105 to 127 |
| 24 | 119 | 1.04 | 128 / 191 |

One node with a thread to itself had a loop delay of 1 to 3 ms at 12,500/s, so such a shard should stay near 25 ms. That was not run in a wide area.

| Change | Gain by itself |
|---|---|
| 37 data chunks instead of 28 while the quorum's loop delay is 8 ms or more | About 3% and 30 ms at 36,000/s. 40 gave 1 to 2% more, but leaves only four spare chunks. A chunk shortage still lowers the count |
| A full block does not wait for that interval | Not shown. Without it the shard stopped at 47,000/s, which is eight full blocks; with it the processors saturated first. Judging by the queue alone cut half-empty blocks |
| The congestion controller subtracts the loop delay from the queueing delay | None at 36,000/s, where the controller set no limit either way. Not isolated in overload |
| `format/curve` is deleted ([signature-checks.md](signature-checks.md)) | A loss: 8% at 13,000/s and 4.5% at 36,000/s. It was restored later ([latency-stages.md](latency-stages.md)) |

### What was dropped

| Attempt | Result |
|---|---|
| Fewer sends: hold datagrams for 3 ms, or 15 ms when saturated | At most 3%, for 10 to 25 ms more latency |
| Send heartbeats only with votes | None |
| Fewer signature checks: vote on every second block | 1.71 and a p99 of 205 ms. A longer interval saves the same checks, and the sends and bundle signatures too. No voting rule changed, so the model is unchanged |
| Check no checkpoint for a block without the node's own entries | Not built. By the load's distribution that is about 5% of a node's blocks at 12,500/s, or 2 checks of 107 |
| Fewer wake-ups: read the socket every 0.5 or 2 ms, on a thread of its own | 1% or 7.5%; wake-ups fall from 1,016 a second to 814 or 377. It adds up to 2 ms to every hop. On shared threads, 1 ms gains nothing |
| Reuse payload buffers from a ring of 24 | 9 to 28% worse, probably because the ring enlarges the live heap. It says little about a real pool |
| Off-heap buffers from the socket to the disk, and no object per entry | Not built. All copies, zeroing and collection together are 13% of the profile, and a follower already hashes each byte once |
| Wait up to 25 ms for the data chunks, to decode less | At most 1.4% |
| 128-bit vectors for the erasure code with AVX2 (one Xeon thread) | 333 against 355 µs; AVX-512 takes 110 |
| The JDK's AES-GCM (one Xeon thread) | 3.0 against 2.3 µs for 15 KB, and ten times slower until it is compiled |
| Transparent huge pages | 4%, but the median idle node keeps 215 MiB instead of 191 |
| More inlining | Between 3% less and 4% more, and 2.8 more CPU-seconds of warm-up |
| A concurrent collection each second while the heap exceeds a budget | With 320 MiB: RSS of 416 against 558 MiB, for 12% more processor time in overload. With 368 MiB: the same median RSS |

The warm-up is unchanged: about 7 CPU-seconds until a node is ready, and 15 after 12 s of load.

### Result

Stages of one cluster: 4,000/s for 15 s, then 13,000/s for 17 + 7 s, 30,000/s for 7 + 6 s and 52,000/s for 3 + 5 s (6 in runs 1 to 3), of which the second part is measured.
Host wait is how long the virtual processors waited for the host. It spoiled runs 1 to 3, and probably the last stage of run 4. No leader changed.

| Run | Build | Host wait, s | 13,000/s: CPU, p50 / p99 ms | 30,000/s: CPU, p50 / p99 ms | 52,000/s offered: delivered, CPU | Highest RSS in each stage, MiB |
|---|---|---|---|---|---|---|
| 1 | `95665cc8` | 1,068 | 1.50, overloaded at 9,110/s | 0.74, overloaded at 20,742/s | 17,096, 0.84 | 458, 543, 546 |
| 2 | `3c921f4` | 325 | 1.44, 288 / 630 | 0.66, 926 / 2,090 at 28,133/s | 28,274, 0.78 | 349, 547, 546 |
| 3 | Baseline (`bb2c0bb`) | 423 | 1.50, 344 / 572 | 0.91, overloaded at 20,501/s | 19,006, 0.98 | 518, 566, 650 |
| 4 | `3c921f4` | 103 | 1.64, 212 / 632 | 0.57, 199 / 351 | 24,943, 0.82 | 360, 469, 528 |
| 5 | `95665cc8` | 2 | 1.33, 112 / 177 | 0.65, 184 / 319 | 37,734, 0.58 | 266, 443, 673 |
| 6 | `3c921f4` | 2 | 1.81, 142 / 313 | 0.60, 202 / 328 | 43,124, 0.52 | 299, 462, 609 |
| 7 | `95665cc8` | 0 | 1.27, 100 / 145 | 0.60, 167 / 248 | 42,912, 0.53 | 269, 399, 688 |

**The gain is at moderate load only.** `3c921f4` already cut few blocks when saturated, so the highest rate and its cost have not moved.

Other entry sizes, one run each, with `bench --entry-bytes`:

| Entry | Offered | `3c921f4`: delivered, CPU, p99 ms | This round |
|---|---|---|---|
| 100 bytes | 60,000/s | 61,527, 0.37, 554 | 60,569, 0.30, 253 |
| 100 bytes | 180,000/s | 166,544, 0.125, 3,719 | 184,796, 0.117, 3,275 |
| 64 KiB | 450/s | 439, 29.8, 261 | 460, 36.2, 212 |
| 64 KiB | 900/s | 675, 34.6, timeouts | 870, 26.1, 1,802 |

### Roofline

`TMPDIR=/dev/shm taskset -c 0-23 benchmarks/roofline` times a follower's work on a full block of 5.9 MB, with reused buffers and all threads busy. One run:

| Work | ms per block |
|---|---|
| SHA-256, for entries of 1 KiB | 6.7 |
| Erasure decoding | 6.3 |
| 106 signature checks | 6.3 |
| AES-GCM | 5.6 |
| Checksum and write | 4.3 |
| UDP | 2.4 |

| Entry | Roofline, CPU | Best run above |
|---|---|---|
| 100 bytes | 0.051 | 0.117 |
| 1 KiB | 0.25 | 0.53 |
| 64 KiB | 14.4 | 26.1 |

The target of 0.36 is above the roofline, but leaves 0.11 for everything else, which now takes 0.28: blocks that are not full, cold caches, copies, the collector, the
compilers, wake-ups, indexes and clients. Small entries have the widest gap; their profile adds 8% for the indexes. It was not closed.

[processor-options.md](processor-options.md) continues from here.
