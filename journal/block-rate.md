# The block rate and the parity follow the load

## Problem

With 45 members, a node took 0.46 core at 1,000 entries a second and 0.57 at 12,500, because both loads had 40 blocks a second. At the lower rate it sent 5.5 bytes per entry byte.

Figures are from the simulator's resource model unless noted, one seed each, before the checkpoint round was removed. Its processor costs were fitted to 71dec37a. Bytes are per entry byte without IP headers,
for the median and the busiest node. Times are p50 / p99 in ms.

```sh
bin/testkit sweep --members 45 --link 1000 --rate 1000 --seconds 4 --no-recovery
```

## What a follower sent to each peer for each block

Calculated from the encodings for blocks 25 ms apart; the totals match the simulator's.

| Part | 1,000/s | 12,500/s | What it is for |
|---|---|---|---|
| Chunk data, with `k` = 33 | 860 bytes | 10,200 | A quarter of it is spare |
| Signed header | About 350 | The same | A node that lost the leader's chunk votes without a round trip |
| Merkle path | 196 | The same | Names the relay of a false chunk |
| Parity | One packet for two: 750 | One for eight: 1,370 | Loss on two hops |
| Three rounds of votes | 500, in three packets | The same | |
| Heartbeats | 40 to 60; they share a vote's packet | The same | |

At the lower rate the entries themselves are under a quarter of the bytes. Heartbeats are 2%, and already slow down to 250 ms in an idle shard, so they were left alone.

## Decision

- **The interval falls with the square root of the load.** A block has a fixed cost, and each entry waits half an interval, so their sum is least at that slope. It is 25 ms from 13 MB/s, 40 ms at 5,000 entries a second, and at most 62 ms.
  Beyond about 75 ms, followers would take a loaded shard for an idle one, and wait a second longer for a silent leader.
- **Only a concurrent load waits.** After a block with at most one bundle the interval is the shortest. So an idle shard, and a client that waits for each receipt, are as fast as before.
- **A chunk of one or two packets has no parity** while six nodes are spare. The block's own code covers the 4% that each hop then loses. This replaces the special case for jumbo frames.

| 1,000/s | Blocks a second | Cores | Bytes | Latency |
|---|---|---|---|---|
| Before (another leader) | 40 | 0.45 | 5.34 / 5.48 | 131 / 163 |
| No parity, and an interval that reached only 35 ms | 28 | 0.33 | 2.86 / 3.32 | 135 / 165 |
| **No parity, 62 ms** | **16** | **0.20** | **2.27 / 2.81** | **150 / 190** |
| The same with `k` = 31 | 16 | 0.20 | 2.43 / 2.88 | 144 / 185 |

| 12,500/s | Cores | Bytes | Latency |
|---|---|---|---|
| **25 ms, `k` = 33** | **0.68** | **1.72 / 1.77** | **134 / 157** |
| 25 ms, `k` = 35 | 0.67 | 1.65 / 1.70 | 139 / 161 |
| 31 ms, `k` = 33 | 0.58 | 1.66 / 1.75 | 141 / 167 |
| 31 ms, `k` = 35 | 0.58 | 1.58 / 1.63 | 145 / 170 |

45 real processes on the `wan` profile sent at most 2.66 bytes at 1,000/s and 1.78 at 5,000/s, in one run on a machine that other work saturated. Saturated processors raise `k` and the interval, so those figures may be too good.

## The distance to the targets

- **1.6 bytes at peak is missed by default.** With `k` = 33, the 43 copies, the entries' own overhead and the votes are 1.44, before any parity or header. Only `k` = 35 with longer blocks comes near, for 11 ms more.
  Latency ranks higher; `data_chunk_percent = 80` and `block_interval_millis = 33` select the other side.
- **2.5 bytes at 1,000/s is met by the median node, and missed by the busiest.** Its member's forwards are about 0.9 of its bytes: a bundle of one packet has two of parity, since its loss would hold up every later bundle for a round trip.

## What failed or was not built

| Option | Result |
|---|---|
| The interval follows the bytes in the leader's pool, which reacts at once | 28 blocks a second instead of 16. The pool counts heap, with a fixed cost for each producer, so its size says little about the load. The throughput is known to every node, and outlasts a change of leader |
| Relays omit the header | 3% at peak and 10% at 1,000/s by calculation, and nothing at the leader. The header in each relay is what lets the leader's chunk go without parity, which saves more |
| Relays omit the Merkle path | 2% and 6%. One false chunk would then cost a round trip before anyone knows which it is |

## Left, in order

1. A client at a light load could send fewer and larger bundles, which would bring the busiest node under 2.5.
2. A relay could skip the recipients for which its chunk always comes last. That lowers the mean by up to a seventh, and the busiest node not at all.
