# How blocks and votes reach the disk

## Problem

A node syncs a 320 KB block and a 2.5 KB vote state 40 times a second each, both on the latency path, with a budget of
about 8 µs of CPU per entry for the whole node. In the CPU benchmark 45 nodes share one disk and one page cache.

## Options

A C program with 45 threads, one file each, ext4 on a virtio disk, 32 cores, at the time almost idle. Each thread copied
320 KB into its buffer, wrote and synced it every 25 ms, 100 times. Two runs; CPU is that of the writing thread.

| Method | CPU per write, µs | p50 ms | p99 ms |
|---|---|---|---|
| Buffered, `fdatasync` | 1,897 / 1,992 | 3.0 / 3.3 | 8.5 / 12.2 |
| Buffered, `O_DSYNC` | 987 / 683 | 1.6 / 1.4 | 8.0 / 4.8 |
| Buffered, `fallocate` | 831 / 636 | 1.1 / 1.0 | 9.4 / 4.3 |
| Buffered, then `fadvise(DONTNEED)` | 527 / 461 | 1.4 / 1.2 | 5.2 / 7.0 |
| **`O_DIRECT`, `fdatasync`** | 340 / 360 | 1.1 / 1.1 | 4.9 / 3.4 |
| `O_DIRECT`, `O_DSYNC` | 338 / 285 | 1.1 / 0.8 | 12.5 / 2.3 |
| `O_DIRECT`, `fallocate` | 331 / 258 | 1.2 / 0.7 | 7.0 / 2.5 |
| `O_DIRECT`, `ftruncate` | 380 / 409 | 1.5 / 1.5 | 10.3 / 7.4 |
| `O_DIRECT`, pre-written | 350 / 300 | 8.2 / 0.8 | 29.7 / 4.8 |

The first row ran first each time and probably also paid for touching fresh guest memory, which the next rows reused; a
growing page cache pays that too. Unpaced with 1.3 MB writes, buffered took 10,780 µs per write at 1,016 MB/s, and the
direct variants 731 to 865 µs at 1,111 to 1,229 MB/s. For 4 KB writes every variant took 165 to 200 µs and 0.3 to 0.4 ms.

## Decision

`O_DIRECT` with `fdatasync` and no preallocation. The other direct variants are within the noise. `O_DSYNC` would sync each
1 MiB piece of a large block. `fallocate` needs a native call, and a tail of zeros hides the real length. Pre-writing
doubles the bytes written. The last partial page is written again with the next records, so alignment costs no space;
this relies on atomic sectors, as the page cache does.

A checkpoint record waits up to 30 ms for the next block's write, so under load it costs no sync of its own.

## Wrong guesses

- Preallocation was expected to be the large gain. It is for buffered writes only.
- A huge-page buffer was expected to cut the cost of pinning pages. On the loaded machine it gave 413 / 485 µs against
  427 / 493 µs. The remaining cost is fixed per write and sync.

## What is left

A CPU-time profile of `StoreBenchmark` puts about a third in the block's two system calls, 13% in the vote's, 7% in the copy
to the aligned buffer, about 15% in indexing (mostly hashing inner tree nodes, which the ledger has hashed already) and 8% in
sealing. The system calls follow the block rate, so larger blocks dilute them. Passing the ledger's nodes to the store
would save an estimated 0.3 µs per entry; it was not tried.
