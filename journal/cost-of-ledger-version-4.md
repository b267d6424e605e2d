# What stated identity, rolling upgrades and coded history cost an append

## Question

These changes touched the vote file, recovery, the ledger state and every count of members. None was meant to change the speed of an append.

## Method

`TMPDIR=/dev/shm benchmarks/loopback 45 12500 30 15` on 32 idle virtual cores, alternating, with no policy for coded history. Every receipt was found in the log, and no leader changed.

| Build | p50, ms | p99, ms | CPU-seconds per 1,000 entries | Highest RSS, MiB |
|---|---|---|---|---|
| 71dec37a | 38, 36, 37 | 145, 146, 131 | 1.72, 1.62, 1.66 | 511, 424, 466 |
| 025d058f | 37, 36, 37 | **235, 192, 239** | 1.66, 1.60, 1.65 | 477, 507, 473 |

## The p99 is worse, and the cause is not found

One more run of each build gave the p99 of every second, from 10 to 70 s of load. Most seconds have 47 to 55 ms in both. Both also have a spike at 32 s, which lies in the period above:
356 ms, against 191 for 71dec37a. Another follows at 57 to 58 s, with 261 against 197 ms. Over that minute the p99 was 178 against 141 ms.

A guess is that a branch is taken for the first time, and all 45 JVMs then recompile on shared cores. It was not tested. Log the deoptimizations of one node first.
