# Erasure coding

**Problem.** Every follower decodes every block, and a node has about 8 µs of CPU per 1 KB entry in all. The Java
libraries code at 6 to 150 MB/s (7 µs or more per entry), and ISA-L needs a system library.

**Choice.** `format.coding.ReedSolomon`: a Vector API kernel with nibble tables, and a scalar kernel for the first
moments of a process and for chunks shorter than two vectors.

## The code

Chunk `i` is the value of a polynomial at `i`, so encoding and decoding are one operation: Lagrange interpolation from
any `k` chunks to the absent ones. The matrix takes O(k²) table lookups and no inversion. Decoding computes only the
missing data chunks, directly into the payload array.

## Measurements

AMD EPYC (Zen 5, AVX-512) under KVM, Temurin 25, one thread, Serial GC, median of five 60 ms windows, allocation
included. Other jobs ran on the machine, and repeated runs differed by up to 2x. n = 44, times in µs. "Typical" has the
missing chunks spread evenly; "worst" misses 44 − k data chunks.

| Payload | k | Encode | Decode, worst | Decode, typical | `clone()` of the payload |
|---|---|---|---|---|---|
| 2,000 B (scalar kernel) | 22 | 62 | 56 | 30 | 0.4 |
| 8,000 B | 22 | 17 | 13 | 7 | 1.1 |
| 312,500 B | 22 | 274 | 267 | 160 | 36 |
| 312,500 B | 30 | 171 | 196 | 170 | 35 |
| 1 MiB | 22 | 1,098 | 940 | 573 | 128 |
| 1 MiB | 30 | 622 | 695 | 607 | 139 |
| 8 MiB | 22 | 10,175 | 9,150 | 10,660 | 1,005 |
| 8 MiB | 30 | 6,950 | 10,648 | 11,210 | 785 |

A typical decode is about 0.5 µs per entry. With `-XX:UseAVX=2` the 312,500 B row is 473, 533 and 244 µs, and 8 MiB takes
about 30 ms. At 8 MiB the time no longer depends on the number of missing chunks; the cause (probably memory access in
22 interleaved streams) was not isolated.

## What was tried

| Option | Result |
|---|---|
| High nibble by `reinterpretAsInts` and an int shift | Same speed as a byte shift within noise, and C2 logged failed intrinsics. Dropped |
| Tables in a 64-byte aligned `MemorySegment`, on the guess that loads across cache lines were the limit | No difference beyond noise (1 MiB: 1,170 against 1,098 µs). Wrong guess; dropped |
| Reading the C2 output | The inner loop has 16 `vpermb`, 8 `vpternlogd` and no allocation |

## Before C2

Until C2 compiles the kernel, the Vector API allocates every vector. So callers use the scalar kernel (4 to 8 ms to
encode 312,500 B), while a background thread runs the vector kernel on a small input until it is twice as fast as the
scalar one. On a CPU without usable SIMD that never happens, and the scalar kernel stays.

| Warm-up input | Time until the switch |
|---|---|
| 8 rows by 24 columns, four stripes a round | Over 2.4 s: reaching C2's thresholds in the interpreter is itself the cost |
| One real stripe, then 100 stripes with no columns, which only count invocations | 0.7 s |

With 45 nodes starting on a saturated machine, the warm-up threads still used 0.7 cores in all after two minutes. C2 takes the
method with the highest invocation rate first, and a kernel that is only polled never is that method. `conf/node.jvm.options`
now makes this one compilation blocking, which puts it first in the queue. In the next run they used under 0.1 cores 75 s after the start.
