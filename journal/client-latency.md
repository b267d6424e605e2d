# The client's and the gateway's share of steady latency

## Problem

An append takes about 40 ms more than propagation explains. How much of that is spent outside the nodes?

## Measurements

Four nodes on loopback and tmpfs, on 4 cores of a busy machine. Three generators ran at once against the same cluster, each with 970 entries/s, so their medians compare. Two runs each.

| Part | Cost at p50, ms | Option | Its gain, ms | Its cost |
|---|---|---|---|---|
| Batching: 4 ms between a producer's bundles | About 2, and none for a producer that was idle | 2 ms | 1.0, 1.5 | By estimate a third more bundles to sign and check. In the simulator the busiest node sends 2.31 instead of 2.26 bytes per entry byte |
| | | 1 ms | 1.5, 1.9 | 2.43 bytes |
| Checking a checkpoint's 31 signatures, in a microbenchmark | 1.6 to 1.7 | Four threads | None: 1.8 ms, and 2.4 to 6.9 instead of 1.9 to 2.0 at p90 | |
| The gateway: HTTP, sealing, storing the receipt, and the generator's second check of it | 2.8, 3.8 | | | |
| The same through the spool, without a real disk sync | 3.8, 5.0 | | | |

At p99 the gateway added 24 ms and the spool 40 ms, on cores that it shared with the nodes and the generators. The threads for the signatures had no idle cores either; they may gain about 1 ms where cores are idle.
In the simulator (45 nodes, 12,500/s, `wan`), the time from a bundle's submission to its receipt was 114 ms at p50 and 136 at p99 with each of the three intervals.

## Decision

Nothing changed. The library's share is under 4 ms of about 120. The shorter interval would gain 1% for the busiest members, and costs processor time and bytes, whose targets are further away.
