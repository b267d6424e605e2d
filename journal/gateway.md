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

In the last runs the event loops waited 1.8 to 6 times as long for a core as they ran (`/proc/PID/task/*/schedstat`). With keys, overload feeds itself: requests in flight fill the heap, and
the collector then takes one to two cores. A smaller request budget would refuse earlier; it was not tried.

## Stalls and memory

The first runs on a supposedly idle machine had errors, stalls of seconds in the library too, and 3.7 GB of memory. These runs used 16
nodes on an idle virtual machine, printed each second's p99, and recorded the time lost to other tenants. One run per row; "added" is at
p99, without and with keys.

| Gateway | Added, ms | Peak RSS | Pauses |
|---|---|---|---|
| Unchanged, ZGC from 512 MB to 3 GB | 19.9, 21.0; with keys again 21.2 | 3.8 GB | Up to 10 ms |
| Unchanged, everything on tmpfs | 7.1, 22.7 | 3.8 GB | Up to 7 ms |
| Steady write-back of the log, one progress row per batch, and ZGC at 1 GiB, touched at the start | 9.4, 15.2 | 1.8 GB | Up to 7 ms |
| The same with G1, 600 MB young | 6.7, 17.5 | 1.7 GB | Median 9, up to 26 ms |
| The same with generational Shenandoah | 8.3, 18.6 | 2.6 GB | Up to 5 ms |
| **ZGC, and the next spool batch written while the last one syncs**, three runs | 5.8 to 6.5, 14.8 to 16.1 | 1.8 GB | Up to 13 ms |

The changes of the third row were not timed apart. The sync thread's own gain is within the noise at p99; the added p50 went from 8.2 ms
to between 6.1 and 9.0 ms.

| Guess | Finding |
|---|---|
| The collector | Right about memory. Live data is 300 MB, but a request allocates 25 KB and ZGC fills all that it may. No allocation stalled. One of three unchanged runs had a p99 of 944 ms in the second in which it reached full load; first touches of heap pages are a guess |
| The disk | It cost up to 13 ms without keys (the first two rows). Nothing synced that path's log, so a flush wrote it all at once. The 200 to 290 MB/s were below the disk's limit |
| A cold JVM | Only the first second, at 450 ms. Loading the compressor at the start left 210 to 290 ms, which the library has too |
| Sealing | A quarter of the gateway's CPU, spread over 8 event loops. Not a cause |
| Not guessed: lost processor time | The benchmark keeps 22 of 32 cores busy, most of them in nodes that cut tiny blocks. With 26 to 39% stolen by other tenants, the new gateway (at 768 MB of heap) added 105 to 1,329 ms, had errors and grew to 3.3 GB, and the library's p99 rose to 120 to 280 ms |

The stalls of seconds did not recur on an idle machine, even with the unchanged gateway. Lost processor time reproduces errors, memory and a
slow library, so it is the likely cause; the first runs did not record it.

## HTTPS and batches

One run each on a busy machine had added 43 ms over HTTPS and 32 ms for batches. All later runs, as added milliseconds at p99; for batches, the
value in parentheses is against the library's own batches:

| Conditions | HTTPS | HTTPS with keys | Batches of 100 |
|---|---|---|---|
| Shared machine, about 1% stolen | 7.7 | 16.6 | 23.4; 34.8 and 81.9 beside other work |
| Own virtual machine, nothing stolen | 21.3 | 20.5 | 17.1 (10.4) |
| Own virtual machine, 15 to 17% stolen | 60.2, 24.5 | 75.3, 36.4 | 70.0 (57.2), 38.4 (29.5) |
| The same over plain HTTP, 3, 9 and 16% stolen | | | 27.2 (9.4), 31.7 (24.9), 487 (469) |
| Shared machine, 4 to 18% stolen, the nodes' voting threads at nice -10 | 950, 127 | 313, 1,014 | 40.3 (30.1) |
| Shared machine, about 1% stolen, the same build with the nodes at normal priority | 8.2 | 36.3 | |

TLS is not a cause: it adds under a millisecond at p50. The wrong guess for the fifth row was the gateway's new start-up options. In alternating
runs of 12 s the earlier options added 1,168 and 1,639 ms, the new ones 297 and 461, and the new ones with a touched heap 343 and 285.

A batch does cost more. Its serial steps took, in CPU time per batch: parsing and sealing 1.7 ms, the spool 0.9, storing receipts 0.5 per shard, and
reading them back for the response 1.9; the rest is the disk sync. Another 3 to 5 ms at p50 were an error of the comparison, since a batch waits for
the slowest of four shards and a single entry does not. The benchmark now prints both comparisons.

Nothing in the request path was changed. Sending a batch without a key before its sync would save the largest step, but a power loss could then
leave half of it in the log. Keeping receipts in memory for the response would save 1.1 ms, and need a second path for large batches.

## A key that does not match its certificate

A comment claimed that BoringSSL rejects such a pair. Netty only hands it the pair during a handshake, so the context loaded and every
connection then failed. Reading the files twice hid this only for a single file that is replaced between two reads. Now the key signs an
empty message and the certificate verifies it, as for the credentials of nodes, clients and authorities, which always had that check.

## Input variants

Resaved copies of the samples found one silent misread: CSV with bare carriage returns became a single record. It is now an error.
In a later pass over 151 variants, every accepted CSV and NDJSON file came back as an independent splitter predicted, every accepted FHIR
file came back unchanged, and the 20 rejections named their cause.

A walk through the commands as a new user found four more silent failures. In the C locale the JVM turned each non-ASCII byte of `--key` into
U+FFFD, so the key selected another shard and similar names collided; `-Dsun.jnu.encoding` is not a supported setting, so the launcher sets
the locale. UTF-16 and gzip files were split at newline bytes and appended. `prove` exited with 0 on a full disk. `--receipts -` created a file.
