# Speed and memory of the client commands

All runs: four local nodes, 32 shared AMD EPYC cores at a load average of 45 to 150. Wall times are therefore inflated
and noisy, and CPU time is the better guide. Nothing here was measured on a quiet machine.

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
them took 7 to 11 s per change of a jar, and neither is shipped (jvm-options.md).

## Large inputs

With the default heap, appending 300 MB took 1,612 MB of resident memory, although at most 32 MiB is in flight. The
commands now run with a 256 MB heap and the serial collector. On eight cores shared with the nodes and other work:

| Command | Wall time (s) | CPU (s) | Peak RSS |
|---|---|---|---|
| `append`, 1 GB in a million lines, 1.4 GB of receipts, both files in memory | 36.7 | 30.8 | 384 MB |
| `read` of the same, three runs | 12.6, 11.5, 10.3 | 13.7 to 15.0 | 383 MB |

Neither has been profiled.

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
