# An hour under faults, and twelve shards on one machine

## Problem

No build with coded history, the lookup index and the gateway's searches had run for more than minutes, so a leak or a slow decay would have gone unseen. None had run as twelve shards.

## Method

`benchmarks/soak` runs 7 members on loopback at 1,000 entries a second, with a full-copy period of 60 s and data on a disk. Each round of two minutes pauses the leader for 10 s, kills, stops or wipes a node, or has no fault,
and checks every receipt against the log. Every 5 s a gateway appends 20 events, and a search must find exactly those of an older patient or practitioner. Five nodes and the gateway are never restarted.

## The first run failed

It shared three cores with builds, and ended after 59 minutes. Four of its 27 rounds had failed appends, 248 to 5,067. The script did not yet print their causes. In the one that I examined no node had refused anything,
and a cold cluster on busy cores refused as `overloaded` in the client. So I suspect a starved generator, and did not prove it.

| Find | Fix |
|---|---|
| While the reader's own node was paused, a search began to scan all 3 million entries, and never went back to the index | It scans 4,096 entries, asks again, and then four times as many |
| The gateway closed that search's connection as idle after 135 s, long before the search's own limit of five minutes | A connection stays open while its response is due |

## The second run

Commit 8d723197, for 60 minutes on six cores at a raised priority. All 29 rounds passed, with no failed append, and the slowest took 735 ms. All 699 searches were right. The slowest took 11.5 s, beside a paused home node.

| | After 13 minutes | After 60 |
|---|---|---|
| Nodes' RSS, MiB | 422 to 438 | 435 to 445 |
| The gateway's | 761 | 820 |
| Descriptors of a node; of the gateway | 129 to 131; 158 | 129 to 130; 159 |

Descriptors and threads are flat, and the nodes' memory nearly so. **The gateway's still grows by about 1 MiB a minute.** In the first run it rose to 1,259 MiB, in steps, on starved cores. An hour cannot tell that from a leak.

## Twelve shards

`bin/check-promises local --members 7 --shards 12 --seed 59 --coded` ran once, at commit 15ffd9d3, on 27 cores with a load average of up to 160. Every safety promise held for 118,089 receipts.
**P8 was violated:** one member had no receipt for 10.5 to 11.4 s in three shards, in one period. The plan restarts twelve JVMs for each member, which saturated the machine. I did not trace it further, and did not repeat it.
