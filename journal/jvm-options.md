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
total but slow the event loop by 12% while it warms up, which is latency, so they are not used. For 540 nearly idle nodes they may be
worth passing with `--jvm-option`. Neither run was long enough to show the steady state.

Compact object headers, `MALLOC_ARENA_MAX=2` and `TrimNativeHeapInterval` are on, but were not measured by themselves.

## Class caches: nodes use none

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
