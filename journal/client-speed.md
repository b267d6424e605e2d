# Speed and memory of the client commands

Unless stated: four local nodes, 32 shared AMD EPYC cores at a load average of 20 to 150. Wall times are therefore inflated
and noisy, and CPU time is the better guide.

## Start-up was the worst gap

Appending three lines took 2.8 s and 5.9 user CPU-seconds. A class-loading trace (4.1 s under tracing, 5,018 classes)
showed four serial parts: picocli inspecting every command 1.0 s, Jackson 0.7 s, the signature provider 1.0 s, and Netty
with BoringSSL 0.8 s. Connecting, the state query and the append took 0.4 s.

| Change | Wall time, alternating runs (s) | User CPU (s) |
|---|---|---|
| None | 4.48, 4.73, 3.75, 4.10 | 4.8 to 5.2 |
| Inspect only the invoked command | 4.81, 3.99, 3.90, 3.87 | 4.4 to 5.0 |
| That, and load the libraries on four threads | 3.00, 2.75, 3.14, 3.33 | 4.2 to 5.0 |

The first change alone is within the noise. Parallel loading made SLF4J print a replay warning, until it was initialized
first. In another series an AOT cache gave 2.0 to 2.4 s against 3.0 to 3.2 s, and automatic CDS 2.4 to 3.2 s. Building
them took 7 to 11 s per change of a jar, which first seemed too much.

A second series, at a load average of 30, appended three lines three times per row:

| Change | Wall time (s) | User CPU (s) |
|---|---|---|
| None | 1.92 to 2.19 | 5.3 to 6.0 |
| Jars without their signatures | 1.55 to 1.72 | 5.0 to 5.2 |
| That, and only the C1 compiler (rejected: large inputs need C2) | 1.36 to 1.55 | 2.4 to 2.6 |
| An AOT cache alone | 1.09 to 1.69 | 3.7 to 4.5 |
| Unsigned jars and a dynamic CDS archive | 1.01 to 1.21 | 3.1 to 3.3 |
| **Unsigned jars and an AOT cache** | 0.98 to 1.07 | 2.8 to 3.2 |

The build creates the cache. `-XX:+AutoCreateSharedArchive` would need no script, but recording adds 1.5 s to each command's first run and
needs a writable directory. The training run has no cluster, only a socket that never answers; its cache was as good as one trained on a
real append (2.0 to 2.4 s against 2.1 to 2.5 s, at a load average of 109). One-step creation passes the class path through
`JAVA_TOOL_OPTIONS`, so the script uses two steps. What remains is picocli, whose class files are too old to cache, 380 generated lambda
forms, and unpacking four native libraries.

## Large inputs

With the default heap, appending 300 MB took 1,612 MB of resident memory, although at most 32 MiB is in flight. The
commands then got a 256 MB heap and the serial collector. On eight cores shared with the nodes and other work:

| Command | Wall time (s) | CPU (s) | Peak RSS |
|---|---|---|---|
| `append`, 1 GB in a million lines, 1.4 GB of receipts, both files in memory | 36.7 | 30.8 | 384 MB |
| `read` of the same, three runs | 12.6, 11.5, 10.3 | 13.7 to 15.0 | 383 MB |

On an idle machine `read` took 27 s. Profiles of a million sealed entries, with all files on tmpfs:

| Finding | Change | Effect |
|---|---|---|
| Half of `read` was `ZSTD_createDCtx`, 13 µs per entry | Pool the contexts | Those 13 s are gone from the profile |
| One thread sealed (15 µs per entry) or opened (7 µs) | Chunks on 8 threads, in order | With the pool: `append` 17.2 s, `read` 10.1 s |
| The serial collector then stopped `append` for 6.6 s, copying entries in flight | Parallel collector, 256 MB young generation, 16 instead of 32 MiB in flight | Pauses of 1.4 s in all; 250 MB more memory |
| `read` verified and printed in turn | Print a page while the next is verified | With the collector: 6.6 s |
| `--receipts` parsed 1.5 GB on one thread | Chunks on 8 threads, and reuse of the previous receipt's proof hashes | 10.9 to 3.2 s |
| `verify receipts` spent a third of its CPU collecting 64 chunks in flight | 12 chunks, and the same reuse | 7.9 to 5.8 s, and half the memory |
| Its memory still grew with the input on 32 cores: 1,076 MiB for a million receipts, 2,696 for three | Fixed survivor spaces of 32 MB | 263 and 326 MiB. `verify log` on one core is unchanged (11.1 to 13.0 s against 10.7 to 13.3 s, six runs each) |
| The newline search took 0.7 s per GB | Netty's search of eight bytes at a time | 1.35 s: slower, and reverted |

Opening in parallel cannot be bounded by entry count, since 200 stored bytes may open to 256 KiB. A chunk therefore stops at 256 KiB of
output, and the writing thread finishes it.

The wrong guess was that sealing limited `append`. It now runs at a steady 75,000 entries/s, with the client's busiest thread idle for
two thirds of the time and the busiest node's event loop for 40%. The shard cut only 555 blocks for two million entries, 18 a second, so
the block pacing and the windows of a single producer set the rate. Many producers reach 115,000/s per shard, which would be 9 s per GB.
`read` is within about twice its serial part, the 1.8 s of hashing and 1.3 s of writing.

## What limits a large append

1 GB took 22 to 31 s on a busy machine. The candidates were the client's CPU, its window, the node's budgets and the leader's rate limit.
Probes on a shared machine, one run each; "steady" is the payload rate that the home node reported after the first five seconds:

| Probe | Seconds | Steady MB/s | Finding |
|---|---|---|---|
| Unchanged, 16 MiB in flight | 15.5 | 80 to 94 | 19 blocks a second of 4.7 MB. `RateLimit` is off, since the fastest block takes under 45 ms |
| Block interval capped at 10 ms | 18.1 | 70 to 98 | 100 blocks a second and no gain, so the guess above about block pacing was wrong |
| 32 MiB in flight, larger heap | 14.5 | 118 to 132 | Three seconds passed before the first entry, one to two of them in the check of line lengths |
| 48 MiB in flight, larger heap | 15.9 | 113 to 133 | No further gain. The main thread, which built and wrote the receipts, was the client's busiest |
| Receipts formatted on four threads, 32 MiB, a slower minute | 17.3 (21.1 unchanged) | 80 to 98 | CPU-seconds: main thread 2.3, client's event loop 5.6, **home node's event loop 13.7**, leader's or followers' 8 to 10 |

The window counts 512 bytes of overhead per entry, so 16 MiB held 11 MB of payload, for a round trip of about 130 ms through two large
blocks. 32 MiB holds 21 MB, just below the 24 MiB that a home node forwards for its own member. On an idle machine, three runs each:

| Client | Nodes | Seconds |
|---|---|---|
| Before | Before | 19.5, 17.4, 18.5 |
| Before | Verify bundles in batches | 17.2, 17.4, 18.2 |
| Parallel receipts, and a length check that reads only up to one newline per 128 KiB | The same | 17.3, 18.1, 19.1 |
| **That, and 32 MiB in flight** | The same | 12.3, 12.7, 13.2 |

So the client's CPU was not the limit at 16 MiB, and the third row gains nothing by itself. The last row's nodes had served eight small
commands first. The next limit is the home node's event loop, which receives, decodes, re-encodes and forwards every byte, and then receives it
again as chunks. Sending to the leader would avoid that, but gives up the home node's watch for censorship.

Parallel receipts were first kept, because the main thread had been the busiest in the probes. Timed by themselves at 32 MiB, on an idle machine with all files on tmpfs,
they gained nothing, and were removed. Five alternating runs each, median and range:

| Receipts are formatted on | Seconds | CPU-seconds of `append` |
|---|---|---|
| Four threads | 12.2 (10.8 to 14.5) | 46.1 (44.6 to 50.5) |
| **The main thread** | 11.8 (10.9 to 12.7) | 42.3 (40.2 to 45.5) |

## Open: entries of 256 KiB

200 MB in 763 sealed entries take as long as 1 GB of small ones. AES-GCM's intrinsics apply only once C2 has compiled their callers, which
so few calls do not trigger, so `GHASH.blockMult` runs as Java. On a busy machine, two runs each, in CPU-seconds:

| JVM options | `append` | `read` |
|---|---|---|
| As shipped | 10.8, 9.1 | 9.8, 9.4 |
| The default C2 thresholds | 11.8, 11.7 | 10.5, 11.8 |
| `CompileThresholdScaling` of 0.02 for `com.sun.crypto.provider.G*::*` and `CounterMode::*` | 6.9, 7.4 | 6.9, 7.1 |

The last row is not adopted, because its cost to small entries and to the start was not measured. `lookup` of those entries took 13 s against
5.4 s for `read`, probably because it sizes its pages for typical entries and so fetches one per round trip.

## The gateway's start

On two busy cores a gateway that is killed every half minute hardly ever got to serve. CPU-seconds on two cores of a busy machine from the
start until a followed line is in the log, two or three runs each; each row adds to the one before:

| Change | CPU-seconds |
|---|---|
| None | 9.6 to 11.3 |
| Unsigned crypto provider | 7.4 to 8.1 |
| An AOT cache recorded under ZGC, which cannot use that of the commands | 6.4 to 7.7 |
| No `AlwaysPreTouch` | 5.7 to 6.8 |
| `-Xms128m` instead of 1 GiB, which ZGC allocates even untouched | 4.7 to 6.0 |
| No cached method profiles, which make each start compile the training run's hot methods | 4.5 to 5.5 |
| **C2 thresholds five times higher** | 3.6 to 4.5 |
| Rejected: C1 thresholds five times higher too | 3.4 to 4.1, within the noise |
| Rejected: only C1, which is too slow under load | 3.0 to 3.2 |

On an idle machine that is 5.6 to 7.8 CPU-seconds before and 3.1 to 3.7 after. The commands got the last two kept changes too, and start in 2.0 to 2.8
instead of 3.4 CPU-seconds. A JKS key store for syslog's TLS context saved only 0.1 s, because Netty's class initializer builds a PKCS12 one anyway.

## Stalled readers

A budget with a waiting queue was rejected on paper: 200 stalled readers, evicted a few per second, would keep a good
reader waiting for most of a minute. Over budget, a node serves 32 KiB pages instead and nobody waits.

Two runs had 200 connections request 20 pages each and read none, beside 1,000 appends a second:

| | Before | While they stall |
|---|---|---|
| Append p99, 1 GB log | 66 ms | 94, 56, 35 ms |
| Node RSS, 1 GB log | 190 MB | 388, 533, 572 MB |
| Append p99, 147 MB log | 167 ms | 60, 29 ms |
| Node RSS, 147 MB log | 207 MB | 242, 262 MB (with forced collections) |
| Heap after a full collection, 147 MB log | 22 MB | 85, 36 MB |

Live memory is bounded, and `ClientServiceIT` passes with a 192 MB heap. Resident memory did grow. The likely cause is
garbage: each small page read a whole block into a new array, and a bulk append makes blocks several megabytes long. Reading part
of a block would need checksums below the block level in the segment format, so a block that is longer than the rest of its page now
goes into one reused buffer instead. A one-entry page of a 3 MB block allocates under 0.3 MB (`PageBuilderTest`). The 1 GB run was
not repeated. The `stalled-readers` schedule does not show the problem: before the change, four members at 5,000 and 8,000 entries a
second grew by 73 and 75 MB.
