# A p99 of 400 ms that the protocol did not cause

## Problem

With 45 nodes on one idle machine of 32 AMD EPYC threads, on the `wan` profile at 12,500 entries a second, the p99 from 40 to 55 s of load was 382 to 441 ms. Commit 3445d2e1 had 250 to 288, and the target is 250.
The suspects were [the longer block interval and the reduced redundancy](rounds-per-block.md), and the client's new send window. **That guess was wrong,** though the interval exposed the cause.

Every figure below is from that machine, with data on tmpfs. Each run has its own leader, whose site moves all latencies by about 15 ms.

## The suspects

A patched build switched each change back for 7 s, in a shard that had been under load for at least 47 s. These are three runs, of which two also had the earlier number of malloc arenas, and one of those the earlier heap layout.

| Switched back | p50, ms | p99 of each second, ms | Cores per node |
|---|---|---|---|
| Nothing; three periods | 152, 156, 151 | 188 to 213 | 0.38, 0.39, 0.37 |
| `k` = 33, and fewer omitted relays | 153 | 197 to 208 | 0.39 |
| The parity of chunks | 154 | 199 to 208 | 0.38 |
| Separate batches for a chunk and its vote | 155 | 198 to 203 | 0.37 |
| The client's spacing of bundles | 154 | 194 to 202 | 0.39 |
| All of those, and blocks every 25 ms; two periods | 138, 160 | 173 to 233 | 0.49, 0.51 |
| Commit 3445d2e1 itself, from 40 to 60 s | 171 | 202 to 565; 434 overall | 0.52 |

So the steady state was not worse. The first period of each run, from 40 to 47 s, took 0.45 to 0.47 core, and had a second with a p99 of 266, 309 or 600 ms.
Another run failed appends while the host withheld a fifth of the processors; its figures were lost.

## Cause

The logs of all 45 compilers show C2 compiling `Dissemination.onMessage`, `BlockReceiver.onChunk`, `addPiece` and `admit` at about 45 s, and the vote handlers just before. They run 44 times per block, so they should have been compiled within seconds.

The cache's training has 10 members, where only C1 compiles them. JDK 25 keeps such a method in C1's code for [50,000 calls](warm-start.md#cause), which is 1,140 blocks.
That was after 28 s at 40 blocks a second, and is after 45 s at 25. Every node counts the same messages, so 45 compilers start together, and need more than the ten idle threads.
A watchdog saw event loops wait up to 276 ms then, at arbitrary instructions. One such second is 7% of a measurement of 15 s.

## Options

One run each, unless there are several figures. The compilers' time is that of a node's busiest 5 s after 40 s of load, in ms per second.

| Option | Compilers | p99 of the worst second after 40 s, ms |
|---|---|---|
| None; six runs with compiler logs | 106, 121, 84, 107, 99, 94 | 604, 430, 452, 502, 337, 348 |
| None, on a disturbed host | 133 | 939 |
| No blocking compilation of the Vector API kernels; with logs | 93, 100 | 285, 450 |
| Compilers at nice 19 | 122 | 303 |
| Profiled code checks its counters every 256 calls instead of 1,024 | 110 | 350 |
| That, and C2's thresholds at two fifths | 110 | 358 |
| Every 128 calls, and C2 after 200 calls of a method with loops instead of 600 | 113 | 554 |
| Likewise after 100, and more frequent checks in loops and in C1's code | 116 | 350 |
| C1's code for 200 calls (`Tier2ProfileDelayFactor=1`) | 60 | 240 |
| For 1,000 calls; the first run on a disturbed host | 52, 64 | 342, 218 |
| **For 8,000 calls** | 38 | 277 |

Only the last three remove the burst, which confirms the cause. The shorter two also profile what runs once per block: from 20 to 25 s the compilers took 193 to 222 ms a second, against 106 with 8,000 calls.
[An earlier comparison](warm-start.md#options) had dropped 1,000 calls for its processor time, and had not looked at latency.

A longer warm-up would have hidden the burst too, but every start of a shard would still have it. Thresholds that differ by member would spread every such burst; they were not measured.

## Result

`benchmarks/compare` with its default stages, three runs each. The first row is from another machine of the same type, and other commits lie between, so only the table above shows the option's own gain.

| Commit | Entries a second | p50, ms | p99, ms | Cores per node |
|---|---|---|---|---|
| 8bffa350, before | 12,500 | 160, 174, 166 | 382, 397, 441 | 0.42, 0.43, 0.43 |
| bcae7d15, which adds the option | 12,500 | 156, 157, 154 | 191, 203, 188 | 0.38, 0.38, 0.36 |
| The same | 1,000 | 144, 150, 143 | 189, 204, 187 | 0.17, 0.15, 0.15 |

The later runs measured 20 s instead of 15, and their machine's memory had been written once beforehand. [docs/performance.md](../docs/performance.md#one-machine) has three more.

Under `benchmarks/failover`, a cold start's p99 was 1,591, 1,770 and 1,524 ms afterwards, against 1,315, 1,444 and 1,279 in an earlier series. The option may cost that, by compiling more at the start.
The two series ran on different machines and commits, so they do not show it.

## Left

1. Methods that run less often reach the same count later, on all nodes at once. No run here lasted over 95 s.
2. Train the cache with a larger shard, so that these handlers have profiles.
