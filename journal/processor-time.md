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

Later builds lost that gain in five runs of six ([docs/performance.md](../docs/performance.md#processor-time-per-entry)). Their busiest node sent
2.1 bytes per entry byte instead of 1.4, which matches `k` = 24. So on a saturated machine the leader seems to take slow peers for liars that
withhold chunks or votes. Whether the chunk requests of the cold start or `VoteLossMonitor` trigger it was not isolated. `216b05b` applies the lower rate only in a
wide area, which fixed it: `0da681c` sent 1.46 to 1.56 and took 0.55 to 0.57.

On 45 machines at 12,500/s, a build with the first four rows took 0.74 core per node, 30 to 45 s after its start, against 0.79 to 0.85.

## Second round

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
([docs/performance.md](../docs/performance.md#processor-time-per-entry)). That was not run in a wide area.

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

Not tried: pooled payload buffers, because slices of a payload outlive its block in several modules; fewer wake-ups by delaying socket reads, which costs
latency; checking a block's signatures one per vector lane, which would save a third of their time by count of operations.
