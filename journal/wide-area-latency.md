# Latency of one shard in a wide area

## Problem

The target is p50 200 ms and p99 300 ms at 12,500 entries/s on the `wan` profile. Propagation alone takes 128 ms at the median.
[docs/performance.md](../docs/performance.md) describes the machines and has the final figures.

## Method

Three groups of 45 four-core virtual machines ran different variants at the same time. That tripled the number of experiments, but the
groups were not equal: hosts stole 0.15 core from the average machine and up to 2 cores from one in group A, and each group elected
another leader, whose site moves the median by about 10 ms. Every row is one run of 20 to 25 s after 30 to 35 s of load, unless it
says otherwise. **Only rows of one group compare, and differences in p99 under about 40 ms are noise.**

## Where the time goes

A temporary patch logged the stages of every block on every node. Group B, p50 / p99 in ms; the appends took 204 / 266.

| Stage | Time | Of which |
|---|---|---|
| Client batching, forwarding, waiting for the next block, receipt | about 42, by subtraction | 12.5 is half the block interval |
| Leader: check signatures, code and sign the block | 6 / 20 | |
| Leader: from sending to a prepare certificate | 95 / 119 | Three hops, and the next three rows |
| Follower: decode | 2 / 10 | |
| Follower: validate | 4 / 14 | 45 signatures |
| Follower: sync the block | 2 / 11 | |
| Sync the lock | 2 / 11 | |
| Commit round | 28 / 39 | |
| Checkpoint round | 28 / 40 | |

The guess was that one stage would stand out. None does: processors and disks take 16 ms in all, batching 15, and the rest is hops,
each a few milliseconds above its propagation delay, because a quorum waits longer under loss and the test network's tunnels run in user space.
The p99 belongs to single members whose own machine was slow for a moment: the median member's p99 was 245 to 268 ms in the final runs.

A follower's profile at 1 core: Ed25519 verification 27% (16% votes, 12% bundles), UDP system calls 12%, AES-GCM 5%, SHA-256 3%,
Reed-Solomon 2%. The event loop alone had 66%.

## Options

| Variant | Group | p50 / p99 | Bytes per entry byte | CPU-s per 1,000 | Verdict |
|---|---|---|---|---|---|
| TCP with BBR, first runs, cold | | 438 / 700 to 5,000 | | | |
| Datagrams, first runs, warm | | 204 / 246 | 2.21 | | |
| TCP with BBR | A | 442 / 1,023 | 1.86 | 2.4 | Collecting chunks takes 150 ms instead of 30 |
| **Datagrams**, G1 from 32 MB, after 45 s of load with a restart of the generators | A | 209 / 361 | 2.23 | 2.9 | Chosen |
| The same | B | 211 / 299 | 2.23 | 3.0 | |
| The same | C | 216 / 331 | 2.26 | 2.9 | |
| G1 from 320 MB | B | 204 / 266 | 2.25 | 2.8 | No concurrent cycles, but the heap never shrinks to the idle target |
| G1 from 320 MB | A | 222 / 9,282 | | | Still draining a backlog from the cold start; one leader change |
| ZGC | B | 207 / 273 | 2.22 | 3.0 | No better than G1; 596 MiB |
| Generational Shenandoah | C | 224 / 418 | 2.28 | 3.2 | 787 MiB |
| `block_interval_millis` 16 | A | 218 / 363 | 2.30 | 2.9 | No gain |
| `block_interval_millis` 10 | B | 225 / 310 | 2.28 | 3.0 | Worse: the leader's stages grew by 17 ms |
| `data_chunk_percent` 50 | C | 210 / 345 | 2.73 | 3.0 | About 4 ms for 21% more bytes |

The two interval rows tested less than they claim. The pacer of that build never went below an eighth of the block time, so both
ran at 43 to 45 blocks/s instead of 38. Even that step bought nothing, because the event loops were already two thirds busy.

The defaults stayed: G1, 25 ms, 64%.

## Cold start

With the first builds, load on fresh JVMs gave a p99 of seconds for the first 5 to 45 s, and 7 to 32 circuit breaker trips per node. A
node that was busy compiling overflowed its socket buffer; every sender took that for congestion and moved to TCP, which is the slower
path. The estimator now needs three lossy samples in a row, and leaves samples with a burst out of the parity. It went in together with a
warm-up of the append path at start, so its own gain was not measured. Trips in the measured period went from 0 to 11 per node to one in 135 nodes.

## Not tried

- Preparing on a node's own chunk, and signing the checkpoint with the commit vote, came later: [early-prepare.md](early-prepare.md),
  [tentative-checkpoints.md](tentative-checkpoints.md).
- A code rate of 57%, which would exceed 2.3 bytes; the client's batching interval of 4 ms, which costs 2 ms on average.
- Checking votes off the event loop, and a block's bundle signatures in parallel, which could save about 2 ms at the leader and at followers.
