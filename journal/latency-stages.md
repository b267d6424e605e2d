# Where an append waits, with a central leader

## Problem

After the congestion controller was added, a shard on 45 machines was slower than release 0.2.0, and both were far from the goal of 115 ms at the median and 150 ms at p99.
The first guess was the controller's pacing. It was wrong: no node had a rate limit in any traced steady run.

## Method

45 four-core machines, five sites, 2% loss, MTU 1500, 12,500 entries/s, the leader at the central site. A temporary patch timed each block's stages on every node.
Each figure is one run of 15 s after 20 to 25 s of load. The machines became busier during the series, so **only runs in one row of the second table compare.**
Members 0 to 8, who send 60% of the load, are at site a, 20 ms from the leader.

## Stages

For an entry of site a, in the quietest run (p50 140 ms, p99 186 ms):

| Stage | p50, ms | p98, ms | Propagation in it |
|---|---|---|---|
| Client batching and the receipt, by subtraction | 4 | | |
| Forwarding, the wait for a block, and the leader's send, by subtraction | 63 | | 40; half a block interval is 13 |
| The leader assembles the block; 3 ms are signature checks | 6 | 16 | |
| From a node's own chunk to the 28th | 24 | 29 | About 20 |
| Decoding, validation and the sync | 8 | 21 | |
| The lock's sync | 1 | | |
| From its commit vote to a checkpoint | 34 | | About 30 |

Under this load a bare UDP round trip of nominally 30 ms took 31 to 34 ms at the median and 37 to 47 ms at p98, because the test network's tunnels share the machines' processors.
An entry crosses five such hops. So of the 50 ms above propagation, 13 are the block interval, 19 are processors and disks, and the rest is the tunnels and the time to send 500 KB.

## Options

| Change | With it, p50 / p99 | Without it | Verdict |
|---|---|---|---|
| `format/curve` restored | 156 / 282, 155 / 231; 0.76 core | 171 / 282, 164 / 261; 0.85 and 0.83 core | **Kept.** 0.2.0 in between: 153 / 245, 145 / 199; 0.71 core |
| The interval ignores the loop delay, with 14 nodes killed | 182 / 282; 38 blocks/s | 214 / 2,061; 20 blocks/s | The median peer's delay now sets the interval. The quorum's did before, and with 31 nodes left that is the slowest machine's |
| A block every 15 ms | 159 / 274 | 140 / 186 | Dropped. The leader's loop delay tripled |
| Bundle signatures checked in parallel, at the leader and the followers | 156 / 246 | 156 / 233 | Dropped. No core is free when a block arrives |
| Datagrams sent to the farthest site first | 155 / 232 | 156 / 233 | Dropped. Nearest first gave 159 / 249 |
| Both of those | 152 / 227 | 156 / 233 | Within the noise |
| ZGC | 153 / 433; 1.1 GiB | 140 / 186 | Dropped |
| A young generation of 300 MiB | 144 / 187 | 140 / 186 | No gain |
| No longer interval while several peers lag; three followers a second pause | 159 / 1,019 | 162 / 944 | Dropped. A returning node then stayed behind in the simulator |

Neither sync can leave the path. A commit vote promises that the block and the lock are on disk, and the store takes only validated blocks, because it does not validate them again at a restart.
Together they take 4 ms here. A lost vote costs nothing while more than 31 nodes are up; [vote-requests.md](vote-requests.md) covers the other case.

## The second verifier

It had been deleted because it saved 8% on one host, where the block interval stretches to 50 ms and more. In a wide area the interval stays at 25 ms, so signatures are a larger share,
and 62 of a block's checks run on the event loop, where every vote waits behind them. That deletion was most of the regression.
