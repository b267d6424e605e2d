# JVM options of a node

**Problem.** A node may use 200 MiB idle and 512 MiB at peak, collector pauses count in the p99, and 45 to 540 JVMs start together.
With the first options (Serial GC, `-Xms32m -Xmx1g`), each of 45 nodes had used 17 CPU-seconds by the time the cluster was ready, 7.4
of them in C2, and a loaded node grew to 1.1 GiB.

**Method.** Each member of one cluster got different options, so all variants saw the same blocks and the same noise. Temurin 25.0.3,
`-XX:ActiveProcessorCount=1`, a 32-core AMD EPYC virtual machine. **Other jobs kept its load average at 75 to 145.** CPU times are
therefore inflated, pauses include waiting for a core, and only comparisons within one run mean much. Each figure is from one run.
Latency could not be compared at all.

## Collector

Seven members, 12,500 entries/s of 1,000 bytes; the 20 s after 15 s of warm-up. One node per row.

| Options | Collector CPU, s | Pauses: count, sum in ms | Peak RSS, MiB | RSS 25 s after load |
|---|---|---|---|---|
| Serial, `-Xms32m -Xmx1g` | 0.5 | 72, 964 | 1,118 | 1,111 |
| Serial, `-Xmn64m -Xmx384m` | 0.2 | 36, 441 | 377 | 372 |
| G1, `-Xms32m -Xmx1g` | 0.6 | 46, 723 | 268 | 219 |
| G1, 96 MB young generation, 20 ms pause goal | 0.5 | 51, 901 | 462 | 303 |
| ZGC, soft limit 192 MB | 10.5 | 1,408, 3,192 | 545 | 339 |
| Shenandoah, generational, soft limit 192 MB (the leader) | 2.4 | 109, 93 | 484 | 284 |
| Shenandoah, soft limit 192 MB | 2.1 | 89, 116 | 359 | 192 |

The guess that Serial suits a small heap was wrong: it expands the old generation on every promotion and collects it only at `-Xmx`,
so its footprint is the limit, not the live data. A low limit fixes that but leaves no room for full queues. **G1 is the choice.**
Shenandoah pauses a sixth as long, for about 0.1 core more; it is the one to try if pauses show in the p99 on a quiet machine.

G1's heap size varied between nodes with equal options, so three more runs tuned it:

| G1 options | Pauses in 20 s | Peak RSS, MiB | RSS 40 to 45 s after load |
|---|---|---|---|
| Free ratios 20 and 50, five nodes in two runs | 96 to 120, or 6 | 253 to 284, or 432 | 160 to 185, or 424 |
| Those, and `MaxGCPauseMillis=10` (the leader) | 62 | 898 | 913 |
| Those, and 4 MB regions | 64 | 274 | 180 |
| 160 MB young generation, 4 MB regions, default free ratios | 29 to 35 | 292 to 346 | 221 to 231 |
| **The same with `MaxHeapFreeRatio=60`**, two followers | 52 to 55 | 293 to 313 | 178 to 180 |
| The same, the leader | 65 | 469 | 241 |

The peaks include a backlog of several seconds during warm-up. The leader misses the idle target 40 s after load.

## Compiler

45 members, eight nodes per row, medians; CPU-seconds from the start through 30 s at an offered 6,000 entries/s, which the
starved machine did not sustain.

| Options | C2 | Event loop | Total | Idle RSS before the load, MiB |
|---|---|---|---|---|
| Defaults | 11.7 | 9.9 | 27.5 | 154 |
| **`FreqInlineSize=100 InlineSmallCode=1000 MaxInlineLevel=9`** | 6.7 | 9.6 | 22.9 | 135 |
| C2 thresholds times five | 5.2 | 11.1 | 23.0 | 134 |
| Both | 2.9 | 11.0 | 20.1 | 134 |

Less inlining cost the event loop nothing in a second run either (5.8 and 6.2 s against 6.0 and 5.9 s). Higher thresholds save more in
total but slow the event loop by 12% while it warms up, which is latency. Neither run was long enough to show the steady state.

Compact object headers, `MALLOC_ARENA_MAX=2` and `TrimNativeHeapInterval` are on, but were not measured by themselves.

## Thresholds and heap growth

45 members on 32 shared threads, nine or more nodes per variant, medians of one run per table. The compiler runs took 12,500 entries/s in 20 blocks
a second for 50 s from a cold start, and then 32,000 to 34,000/s.

The release had adopted the fivefold thresholds. After 70 s of load, 14% of a node's samples were still in C1's profiling code, which is two to three
times slower: code that runs once per peer and block needs minutes to reach 25,000 calls.

| Run | Thresholds | Inlining limits | CPU-seconds until 30 s of load | Until 50 s | Then, ms per second: total, event loop |
|---|---|---|---|---|---|
| 1 | Times 5 (the release) | 100, 1000 | 27.4 | 36.8 | 427, 354 |
| 1 | Times 5, `MaxInlineLevel=15` | 100, 1000 | 27.7 | 37.2 | 430, 355 |
| 1 | Times 2 | 100, 1000 | 28.5 | 37.8 | 399, 322 |
| 1 | Times 2, `MaxInlineLevel=15` | 200, 2000 | 30.1 | 40.0 | 396, 308 |
| 2 | Times 2 | 100, 1000 | 29.0 | 38.2 | 363, 280 |
| 2 | Default | 100, 1000 | 30.1 | 38.4 | 366, 279 |
| 2 | **Default** | **45, 500** | 28.5 | 37.0 | 368, 291 |
| 2 | Times 0.4 | 45, 500 | 29.7 | 37.7 | 364, 285 |

The limits are `FreqInlineSize` and `InlineSmallCode`; run 2 had fewer bundles. The chosen row takes about 6% less than the release in the second minute,
and about 2% more until 30 s. **No setting made the first 30 s cheaper**: a node needs 8 CPU-seconds to become ready and about 6 more than a warm one
in its first 30 s of load, and the options only move that between the compilers and slow code.

| Also tried | Result |
|---|---|
| C2 only for hashing, coding and curve code, by compiler directives | 3% less until 30 s, 8 to 10% more when warm |
| C1 thresholds times five | C1 saves 0.6 s at start, and the interpreter spends it |
| Fewer loop optimizations | 0.4 s less until ready, no gain later |
| A dynamic CDS archive, or an AOT cache, with the unsigned crypto provider | 1.1 s, or 0.4 s, of the first 27. Profiles in the cache need linked classes, which the incubator module prevents |
| Parallel or serial collector with huge pages | 4 to 5% less, of which 1 to 3% is the huge pages; neither returns memory, and a full collection takes 200 ms |
| G1 with `-XX:+UseTransparentHugePages` | 3 to 5% less in two runs, 1 to 2% in a third, for about 20 MiB. Not a default: only Linux knows the option, and a new node reaches the idle target with it |

**Heap growth.** G1 expands the heap when pauses take over 1/13 of the time, less for a small heap, and again after marking until 40% is free. On a busy
machine a pause includes waiting for a core, so the heap grew to its limit. Offered 60,000/s, with one node of each variant frozen for 10 s (the last was the leader):

| Options | Median RSS, MiB | The frozen node | Highest other follower | Collector, ms per second |
|---|---|---|---|---|
| The release | 529 | 833 | 707 | 29 |
| `GCTimeRatio=4 MinHeapFreeRatio=10` | 449 | 662 | Under 587 | 48 |
| Those, 8 MiB regions, `MaxHeapFreeRatio=40`, `G1MixedGCCountTarget=1` | 394 | 640 | Under 587 | 98 |

A second run separated the two options, at 32,000/s and then offered 70,000/s, which starved the machine:

| `GCTimeRatio`, `MinHeapFreeRatio` | RSS at 32,000/s | Collector, ms per second | RSS in overload | The frozen node |
|---|---|---|---|---|
| 12, 40 (the release) | 347 | 11 | 404 | 806 |
| 12, 10 | 317 | 12 | 404 | 809 |
| **7, 10** | 317 | 12 | 389 | 907 |
| 4, 10 | 293 | 26 | 385 | 547 |

The ratio of 4 was the default for a while (`d5cc5db`), until this run showed that it costs 4% at high rates. The frozen nodes differ too much to rank the options.

**No option keeps a node that catches up under 512 MiB.** It held 230 to 340 MiB after mixed collections, and may fetch 192 MiB ahead. Seven members at 150,000 entries/s reached
1,060 MiB with a ratio of 4 and 1,110 with 12, with 400 to 700 MiB in use after mixed collections. A lower `-Xmx` would turn that into an exit.

## Memory of an idle node

After load, an idle node of 45 kept about 270 MiB, against a target of 200. About 130 MiB are outside the heap, and Netty's pools (8 MiB) and free `malloc` memory are too little
of that to matter. The heap held 27 MiB of live objects in 130 to 210 committed. G1 shrinks it only after marking, and then only until 60% is free. Its periodic
marking waits for 15 s without a collection, but the node filled its young generation every 12 to 17 s.

Static options failed. An interval of 5 s gave 247 MiB, and 220 with `MaxHeapFreeRatio` at 40 or 50, which also applies under load. Periodic full collections gave 200 MiB, and pauses of 90 to 310 ms.
One full collection does not last: G1 grew the heap from 48 to 96 MiB again within 16 s.

Two changes followed. The scrubber made 3.9 of the 4.9 MB of garbage a second, and now reads through one buffer. `IdleHeapShrinker` lowers `MaxHeapFreeRatio` to 10 and shortens the interval
after 10 s in which the process allocated under 8 MiB a second, and restores both after one second above that. Allocation is the signal because it covers appends, reads and catch-up alike.

One cluster of 45 on 32 cores and tmpfs took 12,500 entries/s for 30 s, idled for 60 s, and took that load again for 15 s. Each row is 11 or 12 nodes; RSS is the median and range, the rest medians.

| Idle interval | RSS after 35 s, MiB | After 60 s | Idle cores | Idle: pauses in 25 s, longest | Second load: CPU-seconds | Pauses: count, sum, longest |
|---|---|---|---|---|---|---|
| Neither change (another run, 45 nodes) | 290 (254 to 459) | | | | | |
| Only the scrubber's buffer | 266 (249 to 281) | 269 (248 to 286) | 0.079 | 2, 14 ms | 9.3 | 15, 246 ms, 39 ms |
| 15 s | 202 (195 to 235) | 206 (184 to 235) | 0.078 | 1, 17 ms | 9.3 | 24, 365 ms, 35 ms |
| **5 s** | 190 (182 to 220) | 178 (169 to 193) | 0.084 | 7, 30 ms | 9.3 | 25, 407 ms, 45 ms |
| 2 s | 177 (167 to 191) | 175 (171 to 184) | 0.097 | 21, 33 ms | 9.6 | 29, 454 ms, 40 ms |

The guess that less garbage alone would let the periodic collection shrink the heap was wrong: the free ratio keeps it large. Sustained load sees the same options as before. The cost is
ten more collections while the heap grows back, 160 ms in all; their effect on latency was not measured, since all variants shared one shard.

## Class caches

CPU-seconds of one node, from its start until 4 s after a cluster of seven was ready:

| Cache | Main thread | Total |
|---|---|---|
| None | 1.5 | 5.5 |
| AOT cache | 1.2 | 5.1 |
| AOT cache with linked classes, without the Vector API | 1.1 | 4.7 |
| Dynamic CDS archive | 1.2 | 4.5 |

The expectation was half. An incubator module disables class linking in the AOT cache, and the crypto provider's jar is signed, so its
classes are never cached and its signature is checked at every start. Most of the rest is the compilers' work on the code that generates
lambda classes. `auditlog status` against a stopped cluster went from 2.4-2.8 s to 1.6-2.0 s with CDS and 1.8-2.3 s with an AOT cache,
after a first run of 5 s and 11 s. For nodes, those gains did not justify a training run. Short commands now have a cache
([client-speed.md](client-speed.md)).

A later run trained the caches on a node under load, with method profiles. Seven members on six shared cores, at 3,000 entries/s; CPU-seconds since the start, over two runs:

| Vector API | Cache | Nodes per run | Ready | After 15 s of load, each run | After 30 s, each run |
|---|---|---|---|---|---|
| Yes | None | 2 | 4.0 to 4.2 | 11.3, 9.4 | 21.0, 15.9 |
| Yes | Classes only, as the JVM disables the rest | 2 | 3.3 to 3.9 | 10.8, 9.0 | 20.3, 15.5 |
| No | None | 1 | 3.6 to 3.8 | 10.3, 8.5 | 20.7, 15.8 |
| No | Linked classes and profiles | 2 | 2.4 to 3.0 | 8.5, 7.4 | 17.3, 12.6 |

Profiles would save about a quarter of the start, but only without the Vector API, on which signature checks and erasure coding depend at 45 members and peak load. With it a cache saves 4% of the
first 15 s. Nodes still used none. Loading the module after the start, through the JDK's internal `Modules.loadModule`, might allow both, and was not tried.

That worked. Nodes now use a cache with profiles, huge pages, a fixed young generation and more inlining ([processor-options.md](processor-options.md#kept)).
