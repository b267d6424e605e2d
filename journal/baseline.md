# The baseline

The tag `baseline` is commit `bb2c0bb556a289ac812a5443bc11df3de1d786ef`. Later versions are measured against it.

| Check | Result |
|---|---|
| `benchmarks/loopback 45 12500 0 60`, cold start, 32 AMD EPYC threads, one run | 750,000 of 750,000 receipts; 12,170 a second; p50 782 ms, p99 8,397 ms; no leader change; 1.84 CPU-seconds per 1,000 entries; at most 588 MiB per node; all 45 logs verify and agree |
| `bin/test` | All unit tests, the model check, the Go verifier and 76 of 77 integration tests passed. The other read a node's log before the node had written the expected line; a later commit makes it wait |

An earlier commit, `7072b55`, carried the same load (p50 688 ms, p99 8,503 ms) but had no README, and its longer window failed the simulator's overload scenario.
The baseline therefore already has the datagram path and the changes of [one-machine.md](one-machine.md). Its ledger state lacks a field that was added before the first
release, so each build needs its own cluster directory.

## Runs against it

These led to release 0.2.0. [docs/performance.md](../docs/performance.md#method) has the method.

### One shard on 45 machines

At 12,500 entries/s, one set of machines ran the tag `baseline` and commit `e3c13fc` alternately, each from a cold start. A run measures 15 s after 15 s of load.

| Run | Build | p50 | p99 | p99.9 | p99 of the median and worst member | Cores, mean and highest | Highest RSS | Bytes sent per entry byte |
|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | 249 ms | 997 ms | 3,086 ms | 327, 3,226 ms | 0.99, 1.23 | 450 MiB | 2.29 |
| 1 | `e3c13fc` | 169 ms | 287 ms | 412 ms | 243, 465 ms | 0.83, 1.14 | 438 MiB | 2.51 |
| 2 | `baseline` | 253 ms | 3,994 ms | 5,308 ms | 333, 5,628 ms | 1.00, 1.19 | 630 MiB | 2.28 |
| 2 | `e3c13fc` | 167 ms | 222 ms | 267 ms | 198, 286 ms | 0.83, 1.02 | 353 MiB | 2.24 |
| 3 | `baseline` | 253 ms | 462 ms | 615 ms | 351, 714 ms | 0.99, 1.18 | 371 MiB | 2.21 |
| 3 | `e3c13fc` | 154 ms | 202 ms | 234 ms | 181, 234 ms | 0.81, 1.03 | 305 MiB | 2.21 |

No leader changed. The baseline had 364 and 671 timeouts in its first two runs, and three of its generators gave no result in the first; the other runs had no error.
The last run came 12 minutes after the others. In the first run of `e3c13fc`, one machine lost over a core to other tenants.

Machines differ. On another set, commit `a322b08` gave p50s of 137 to 146 ms and p99s of 188 to 206 ms, and the baseline p50s of 228 to 255 ms. On a third, builds just before `a322b08` gave p99s of 203 to 359 ms.

### Processor time on one machine

45 nodes and the load share 24 cores, under `benchmarks/processor-time` with the stages `4000:20 16000:12 26000:8 36000:4:8` or `10000:22 30000:7:6`.
The first measures 8 s at 36,000 entries/s after 44 s of load, and the second 6 s at 30,000/s after 29 s. Each pair of builds ran alternately, three times.

| Entries/s | Build | CPU-seconds per 1,000 | p50, ms | p99, ms | Highest RSS, MiB |
|---|---|---|---|---|---|
| 36,000 | `5d57852` | Overloaded while its host was busy, 0.54, 0.53 | 198, 180 | 520, 331 | 463, 476 |
| 36,000 | `ec55640` | 0.54, 0.53, 0.52 | 196, 275, 175 | 345, 1,793, 334 | 463, 596, 510 |
| 30,000 | Tag `baseline` | 0.88, 0.70, 0.64 | 1,020, 241, 259 | 4,065, 390, 1,000 | 549, 545, 688 |
| 30,000 | `7250b0a` | 0.56, 0.54, 0.60 | 195, 186, 192 | 308, 271, 285 | 393, 426, 443 |

The data is on tmpfs, where a sync writes nothing, because the disk cannot sustain these rates. Every receipt matched the log, and no leader changed.

A node spends about 11 µs per entry, and the target allows 8. Hashing, signatures, encryption, decoding, copies and system calls take 6.4 of them
([journal](processor-time.md#the-limit)).

At 12,500 entries/s most of the cost is per block, and **the default interval misses the target of 0.5 core**. `tuning.block_interval_millis = 50` meets it
on average here, but was not run in a wide area. Two alternating pairs, on all 32 cores with the stage `12500:45:8`:

| Build | Shortest block interval | Mean cores per node | Busiest node | p50, ms | p99, ms | Highest RSS, MiB |
|---|---|---|---|---|---|---|
| `0da681c` | 25 ms | 0.61 to 0.63 | 0.66 to 0.70 | 58 to 93 | 123 to 326 | 400 to 481 |
| `ec5246d` | 25 ms | 0.59 to 0.61 | 0.65 to 0.67 | 54 to 75 | 98 to 154 | 302 to 400 |
| `56f13fd` | 25 ms | 0.58 to 0.59 | 0.64 to 0.66 | 54 to 57 | 92 to 104 | 300 to 380 |
| `56f13fd`, with the default doubled | 50 ms | 0.39 to 0.40 | 0.48 to 0.52 | 61 to 63 | 89 to 91 | 295 to 312 |

## Anchors, the lookup index and archiving

Two shards of four members on one disk, against a build that logs no anchors and neither hashes nor sorts keys for the index; three
alternating runs of `auditlog bench`, of 4 to 8 s each. Anchors and the index cost less than the runs differ. `archive` on the nodes' own
disk raises the p99 while it runs.

| Load | Measure | Without | With |
|---|---|---|---|
| 25,000/s | p50 | 12.6, 11.5, 10.5 ms | 10.9, 11.1, 10.2 ms |
| | p99 | 31, 39, 35 ms | 38, 27, 36 ms |
| | CPU-seconds per 1,000 | 0.42, 0.41, 0.38 | 0.39, 0.39, 0.37 |
| 25,000/s, while one member archives 0.7 GB | p50 | 11.2, 10.6, 10.2 ms | 11.1, 11.3, 10.6 ms |
| | p99 | 29, 26, 28 ms | 50, 40, 39 ms |
| 250,000/s offered | Receipts a second | 120,300, 222,300, 229,400 | 211,400, 222,900, 230,800 |
