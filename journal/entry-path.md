# What one entry costs a node

## Problem

At the highest rate a node took 10 to 11 µs per entry of 1 KB, which is 0.45 to 0.5 CPU-seconds per 1,000 for 45 nodes. Three times a warm BFT-SMaRt's rate per CPU-second needs 6 to 7.4 µs, and
`benchmarks/roofline` gives 5. [Earlier rounds](processor-options.md) found a flat profile on Zen 3, and no change worth over 7%.

## Method

45 nodes and the load shared 23 virtual Sapphire Rapids threads, on loopback and tmpfs, with one processor for each JVM. Other work kept the load average near 100, so the caches were colder than
on a quiet machine, and the shard saturated at 35,000 to 40,000 entries a second. Groups of nine nodes in one shard ran different builds, and so saw the same blocks: about eight a second, of 4 to 5 MB.
Figures are a group's median over 11 s, after 50 to 75 s of load. Each is from one run. Shares are from async-profiler with kernel stacks, summed over a group.

## One entry through a follower

µs per entry and node. A follower sends and receives 1.2 bytes per entry byte.

| Step | Before | After | What changed |
|---|---|---|---|
| `recvmmsg` | 0.34 | 0.31 | |
| A new, zeroed array for the batch, and the copy into it | 0.35 | 0.11 | The arrays are reused |
| Decryption | 0.24 | 0.22 | |
| Zeroing the block's buffer, and copying chunks into it | 0.37 | 0.39 | Parity chunks are now copied too |
| Erasure decoding | 0.40 | 0.36 | It uses the chunks that arrived while it was queued |
| Parsing, and hashing entries and leaves | 1.29 | 1.39 | Lanes; it now includes the index terms |
| The lookup index | 1.08 | 0.37 | See below |
| Tree nodes | 0.20 | 0.24 | Changed afterwards: 0.17 to 0.13 in a loop |
| The segment's index, and sealing | 0.31 | 0.18 | Keys are read in a loop of their own |
| Checksum, copy and write to tmpfs | 0.88 | 0.82 | 0.4 is the kernel's allocation of pages |
| Relaying: two copies, encryption, `sendmmsg` | 0.93 | 0.86 | |
| The collector | 1.14 | 0.31 | Less garbage, and [a fixed heap](fixed-heap.md) |
| The compilers | 1.06 | 0.77 | Not by this work |
| Votes, signatures, ticks, clients and the rest | 2.7 | 2.3 | Not by this work |
| **All** | **11.3** | **8.6** | |

The columns are from two runs. Within the second, the old build took 11.5 and the new one 8.8.

- **The home node** spends about 0.75 µs per entry of the shard on its own clients, in decryption, a second hash, one signature check per bundle, the forward and the receipt. That is per bundle, not per byte.
- **The leader** takes a quarter to a third more than a follower. It hashes each forward on arrival, copies the bundles into the payload, and encodes and hashes all 44 chunks, instead of decoding.
- **The load generator** took 0.022 to 0.024 CPU-seconds per 1,000, a twentieth of the nodes. About a seventh of that is its own, in entries, histograms and sleeping, and the rest is the client library. It was left alone.
  It costs a third of the nodes only with one generator per member, each with its own JVM and its own checks of every checkpoint.

## What explained the gap to the roofline

**A pass over a block costs 0.1 to 0.15 µs per KB, and a dependent read of one entry as much,** because a block of 5 MB is in no cache by the time that the next stage runs. There were about a dozen such passes.
The roofline reuses its buffers, and pays for none.

| Change | Its own gain |
|---|---|
| The indexer gets each block at its commit. It had polled a cache that holds one large block, and then read, checked and parsed the blocks again | 0.6 µs of reading, and a fifth of all garbage. **The thread's time did not fall,** since it had been falling behind: it had spent only 40% as long on classifying entries |
| Batches are reassembled in reused arrays, and a chunk's data is only lent to the replica | 0.24 µs, and a quarter of all garbage |
| Those two, with lanes in a separate pass | 11.9 to 10.5 in one shard, of which 0.7 in the collector |
| One pass parses an entry, hashes its data and key, and classifies it (`IndexTerms`). The indexer and the routing check read no plaintext entry again | The indexer 0.94 to 0.32 in a shard. In a loop over cold blocks, 1.45 to 1.15 for both together |
| SHA-256 in 16 lanes (`HashBatch`) | In a loop: 0.80 to 0.52 for a cached entry, 0.81 to 0.63 for a cold one, 0.14 to 0.09 for a tree node. Nothing for cold entries of 60 KB |
| The search for event markers in vectors (`MarkerKernel`) | 0.32 to 0.09, together with the warmer cache |
| A tournament tree merges 16 runs | About 0.21 to 0.16 in a loop, which is near the noise |
| Late data chunks join a queued decoding | 0.40 to 0.36, which is within the noise |

A lent buffer can corrupt a block if the replica keeps it, so the simulator overwrites every chunk after delivering it.

| Other entries | Offered a second | Before | After |
|---|---|---|---|
| 135 bytes | 130,000 | 3.05 | 2.65, of which 0.38 in compilers that had not finished |
| 64 KiB | 550 | 714 | 549 |

With 64 KiB the indexer still took 75 µs, because it was woken only for a complete run, and its queue overflowed before. It is now woken for 2 MiB too, and took 4 µs in a shard of four.

## What failed

| Attempt | Result |
|---|---|
| Lanes in a pass of their own, after parsing | 1.39 against 1.33 µs in a shard. The SHA instructions hide the reads of a cold entry behind their own latency, and 16 interleaved reads defeat the prefetcher. Only a sequential read ahead of the lanes, in the parsing pass, gains |
| The tree of each bundle in lanes | 0.18 against 0.17: most bundles have under 48 leaves. The whole block is now one extension |
| The kernel's scratch space in aligned native memory | No gain |
| Larger survivor spaces, or regions of 2 MiB, with the earlier heap options | 11.1 and 10.7 against 10.5. A young generation of 144 MiB gave 10.3 |
| A random length for every node's first segment | Tests need that segment's contents, so it follows from the member number |

I expected lanes to halve the hashing, as the bare kernel does: 22 ns per block against 44. Transposing, padding and a busy sibling thread bring it to 31 to 35. Leaves stay scalar, since each depends on the one before.
Processors with AVX-512 but no SHA instructions should gain several times as much; none was measured.

## The highest rate

The whole shard on the new build, with longer blocks at moderate load and the newest collector options, in one run on the same shared threads, after 62 s of small entries. No leader changed, and every receipt was in the log.

| Offered a second | Saved | CPU-seconds per 1,000 | Median follower, µs | Of which compilers | Slowest answer | Highest RSS |
|---|---|---|---|---|---|---|
| 45,000 | 43,530 | 0.394 | 8.6 | 1.15 | 2.4 s | 565 MiB |
| 60,000 | 46,939 | 0.414 | 9.2 | 1.05 | 2.5 s | 562 MiB |

Every failed append was a retryable refusal. At 45,000 they were all of the busiest member, which offered 9,000 a second. The old build saved 36,000 at 0.51 in the first run.

**The target of 0.27 is missed here: 0.39, or 0.34 without the compilers.** A quiet machine was not measured. The 3.6 µs above the roofline are, roughly:

| µs | Work |
|---|---|
| 1.15 | The compilers, 80 s after the start and 10 s after a change of load |
| 0.9 | Five passes that the roofline lacks or has in the cache: zeroing, the copies into the block and into the write buffer, gathering for the decoder, and the checksum |
| 0.55 | Both indexes, and sealing |
| 0.5 | The node's own clients |
| 0.5 | Ticks, consensus logic and the collector |

Blocks were 4.8 MB. They cannot exceed 6 MiB, a quarter of the window that a node's memory allows, so longer intervals could save at most a quarter of their fixed cost, which is about 1.2 µs.

## Sealing

All nodes sealed their first segment at the same height, and with entries under about 700 bytes every later one too, because only the limit in bytes was random. Now every limit varies.
Sealing takes 0.08 µs per entry, and writes the uncommitted blocks again, which is a tenth of a segment at the highest rate. Its effect on latency was not measured here.

## Bytes and narrow links

With longer blocks and less parity, 45 processes on the `wan` profile, ten of them on 83 Mbit/s, in one run:

```sh
bin/testkit network --members 45 --narrow-count 10 -- benchmarks/compare --in-network --runs 1 --stages 2000:25:1,5000:25:25,1000:6:12 .
```

| Entries a second | Saved | p50 / p99, ms | Slowest member's p99 | Bytes per entry byte, busiest node |
|---|---|---|---|---|
| 5,000 | All | 194 / 282 | 420 | 1.70 |
| 1,000 | All | 158 / 208 | 254 | 2.27 |

No leader changed. At 5,000 a narrow node sent and received 61 to 65 Mbit/s without IP headers. In each 8 s, a follower got the prepare vote of every narrow node for 79 to 100% of the blocks, against 90 to 100% for the others,
and 10 to 35 ms later. The simulator gives 1.58 bytes at 12,500 a second.

## Left, in order

1. Measure on a quiet machine, after three minutes of load.
2. Encrypt a relayed chunk once for all peers. That saves an estimated 0.25 µs, but a recipient must still be able to name the relay of a false chunk.
3. Do not zero a block's buffer: 0.14 µs, and 0.4 while an overloaded node's heap shrinks and grows. It needs an internal JDK method, or a pool, and slices of a payload outlive its block.
4. Keep runs of level 0 in memory, and finish one only for a query: about 0.2 µs, and twelve fewer files a second at 12,500 entries.
5. Compute a long record's checksum while it is copied into the write buffer, and write its first page again: under 0.1 µs.
6. Hash the leader's chunks in lanes, which needs a prefix byte: 2 to 3% of the leader.
