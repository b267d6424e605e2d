# The gateway's spool and request path

## Problem

Deliver files and idempotent requests exactly once through crashes, store every receipt, and serve 10,000 connections at 30,000 entries/s
while adding at most 20 ms at p99.

## Storage

A file position, its entries, an idempotency key and a receipt must change atomically, so they are tables of one RocksDB database. SQLite
and a log of our own were not built: random idempotency keys suit an LSM tree, and a log would have needed its own index and recovery.

- Spool positions are separate from sequence numbers. The gateway can spool before it has ever reached the cluster, and renumber after a
  proven conflict, as when its directory is restored from an old copy.
- HTTP has its own spool and producer stream, so that a request never waits behind gigabytes of backlog from files.
- A single entry without a key skips the spool. At 5,000/s that path added 9.6 ms at p50, and the spool path 28.1 ms.
- A file is known by its inode and its first 4 KiB. Content alone would survive `copytruncate`, but would silently skip a second file that
  starts with the same bytes. A duplicate is the lesser harm.

## Request path

All runs: `bin/testkit gateway-load`, 10,000 connections, 30,000 single 1 KB entries/s, 4 members, on 32 cores that other work held at a load
average of 50 to 95. Runs differ by more than most changes do, so only CPU time and collapses say much. Latencies are p50 / p99 in ms.

| Design | No key | With keys | Finding |
|---|---|---|---|
| A virtual thread per request, ZGC, 2 GB | 160 / 687 | 13,200/s, 56% refused | Waits of up to 900 ms for the spool's monitor; 700 allocation stalls |
| Small appends on 4 event loops, G1 with a 10 ms goal | 20,000/s, 33% refused | 12,600/s | Six to ten pauses a second, of 20 to 50 ms each |
| 8 event loops, Parallel GC, 2 GB young | 981 / 2,181 | not run | 2.8 cores; pauses of 23 to 197 ms |
| 8 event loops, ZGC, 3 GB | 469 / 1,525 | 22,600/s | 3.4 cores without keys; the one receipt thread ran 0.38 of a core |
| 4 receipt threads and a memtable filter (kept) | 566 / 2,476, then 222 / 797 | 27,400/s, then 15,600/s | 3.9 cores |

The first design had the lowest latency without keys, and the lowest load average (51 to 57). Its 32 carrier threads also took a larger share
of the crowded machine: 218 CPU-seconds in 40 s. So the event loops are not proven faster; they were kept because they need about 110 to
130 µs of CPU per request, and have no virtual thread waiting for a monitor that the spool's threads need.

Wrong guesses: that sealing would dominate (it is 12 to 16 µs), and that a small pause goal would help G1 (requests in flight survive every
young collection, so it only collected more often).

In the last runs the event loops waited 1.8 to 6 times as long for a core as they ran (`/proc/PID/task/*/schedstat`). The 20 ms target
therefore remains unmeasured at 30,000/s, and needs an idle machine. With keys, overload feeds itself: requests in flight fill the heap, and
the collector then takes one to two cores. A smaller request budget would refuse earlier; it was not tried.

## Input variants

Resaved copies of the samples found one silent misread: CSV with bare carriage returns became a single record. It is now an error.
