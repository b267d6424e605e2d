# Measurements of earlier releases

This was the manual's page on performance at commit 71dec37a. "Current" and "this version" mean that commit or the one that a section names.

Each section names the version that it measured. **"0.2.0" means a build made for that release, and that the measurement has not been repeated since.** Congestion control,
timeouts and catch-up have changed since then. [sizing.md](../docs/sizing.md) turns the figures into hardware.

| Result | Version | Measured | Target |
|---|---|---|---|
| One shard, 45 machines, 12,500 entries/s, 2% loss | 0.2.0 | p50 154 to 169 ms, p99 202 to 287 ms | 200 and 300 ms |
| 540 nodes, 150,000 entries/s for 5 minutes, 2% loss, MTU 9000 | 0.2.0 | p50 157 ms, p99 242 ms, and 259 ms in the worst shard. No leader change | p99 500 ms, no leader change |
| 540 nodes on machines that were not chosen, 150,000 entries/s for 60 s, 2% loss, MTU 9000, [one run](where-the-time-goes.md) | 71dec37a | p50 238 ms, **p99 13 s**, and 445 ms for the median member. One election in the warm-up | p99 200 ms, no leader change |
| 540 nodes, 300,000 entries/s for 45 s | 0.2.0 | All saved, no leader change; p99 339 ms | 300,000/s for 60 s |
| One shard offered twice its capacity | 0.2.0 | 39,300 entries/s, against 43,000 in its best second; no leader change | Within 10% of the peak |
| Bytes sent per entry byte, by the busiest node | 0.2.0 | 2.2, and 2.5 in one run of three | 2.3 |
| A node at peak | 0.2.0 | 0.8 core, at most 438 MiB; 0.6 core at MTU 9000 | 0.5 core, 512 MiB |
| Pause in receipts after a leader crash, and after a handover | 0.2.0 | 1.6 s, 0.33 s | 2.5 s, 0.5 s |
| 45 nodes on 24 threads, overloaded | Current | **43,700 to 47,000 entries/s, at 0.45 to 0.50 CPU-seconds per 1,000** | 57,000 and 0.36 |

## Method

Nodes are real processes with fsync, TLS and all signature checks. `auditlog bench` sends open-loop load from beside each member's node:
new, incompressible entries of about 1 KB with skewed keys, of which the busiest member sends a fifth. Latency runs from the planned send
time to the verified receipt, and a missing receipt counts as infinite. [cli.md](../docs/cli.md) describes the fields.

```sh
auditlog cluster generate --directory c --members 45 --shards 12 --hosts hosts.txt    # then copy c to every host
auditlog cluster up --directory c --host HOST --wait
auditlog bench --directory c --rate 150000 --warmup 30 --duration 300 --members M --shards 0,1,2 --start-at T --result HOST.json
auditlog bench merge *.json
```

The network has five sites of nine members, round trips of 20 to 70 ms, and 2% packet loss in each direction. The machines are AMD EPYC
virtual machines with Linux 6.18 and Temurin 25.

| | One shard | Several shards |
|---|---|---|
| Machines | 45 of 4 cores, one node each | 45 or 180 of 6 or 7 cores, three nodes each |
| MTU | 1500 | 9000 |
| Link cap | 1 Gbit/s | None |
| What one machine's link really carries | About 500 Mbit/s | About 1.1 Gbit/s |

Departures from real hardware and from a full measurement:

- The links are tunnels in user space, which take over a core per machine. **They, and not the nodes, set the highest rates here.**
- Processors are shared with other tenants. The average machine lost 0.15 to 0.3 core to them, and the worst 2 to 3 cores.
- A sync takes about 2 ms.
- Figures are single runs unless several are shown, and follow at least 15 s of load.
- Clients verified every receipt. Receipts were also compared with the log only where the text says so.

## This version on 45 machines

One shard on 45 four-core machines, offered 12,500 entries/s. The first leader was at the central site.

With 1 Gbit/s links, three runs of 15 s alternated with release 0.2.0, with the same leader. Every receipt matched the log. **The targets of 115 ms and 150 ms are missed** ([journal](latency-stages.md)).

| Build | p50, ms | p99, ms | The worst member's p99, ms | The busiest node's bytes sent per entry byte |
|---|---|---|---|---|
| This version | 140, 146, 143 | 208, 209, 535 | 397, 3,834, 2,486 | 1.76, 1.77, 1.91 |
| 0.2.0 | 136, 142, 144 | 218, 4,780, 411 | 537, 5,906, 1,223 | 2.24, 2.21, 2.22 |

In the runs below, clients verified the receipts, which were not compared with the log. One run capped links in turn, for 16 to 20 s each, and none of these caps caused an election.

| Cap, Mbit/s | 220 | 150 | 50 | 100, for 15 members |
|---|---|---|---|---|
| Receipts a second, about | 12,400 | 9,100 | 2,300 | 6,400 |

A leader whose link alone was capped at 100 Mbit/s handed over within 2 s, but its successor was deposed a second later.

Each failure below was injected five times, 3 to 7 s apart, so one may include the backlog of the last. The figures are the slowest append, in seconds.

| Failure | Client library | Gateway | Target |
|---|---|---|---|
| The leader is killed | 0.87 | 0.60 | 0.6 |
| The leader pauses for 2 s | 1.16 | 1.54 | 1.0 |
| The leader hands over | 1.97 | 0.89 | 0.3 |
| The busiest member's node pauses for 0.8 s | 1.55 | 0.71 | 0.6 |
| The node of one of the five busiest members is killed | 0.70 | 0.84 | 0.6 |

With 14 throttling liars, of whom one led, three terms ended before the full rate returned, after 6 s. 661 entries had no receipt within 10 s.

## One shard

![Latency against load](latency-against-load.svg)

Version 0.2.0. Three runs at 12,500 entries/s, each measuring 15 s after a cold start and 15 s of load, gave a p50 of 154 to 169 ms and a p99 of 202 to 287 ms. The worst member's p99 was 234 to 465 ms.
Machines differ: on two other sets the p99 was 188 to 206 ms, and 203 to 359 ms.

The table and the plot are consecutive runs of 15 s on one set of machines. None had an error or a leader change.

| Entries/s | p50 | p99 | p99.9 | Cores, mean and highest | Bytes sent per entry byte |
|---|---|---|---|---|---|
| 1,000 | 116 ms | 148 ms | 166 ms | 0.49, 0.77 | 6.01 |
| 5,000 | 124 ms | 165 ms | 214 ms | 0.59, 0.91 | 2.84 |
| 12,500 | 135 ms | 223 ms | 1,314 ms | 0.76, 1.01 | 2.26 |
| 20,000 | 177 ms | 226 ms | 253 ms | 0.54, 0.86 | 1.78 |
| 25,000 | 190 ms | 413 ms | 553 ms | 0.62, 0.77 | 1.84 |

Propagation alone takes 90 ms at the median and 115 ms at worst. The rest is batching, processors and disks, and quorums that wait longer under
loss ([journal](wide-area-latency.md)).

**A node misses the target of 0.5 core at peak.** It needs 0.49 core at 1,000 entries/s already, so most of the cost follows the 40 blocks a second and their packets, not the
entries. `tuning.block_interval_millis` [trades it for latency](baseline.md#processor-time-on-one-machine).

### Failures and attacks at 12,500 entries/s

Version 0.2.0 unless noted, one run each.

| Event | Result |
|---|---|
| The leader is killed | Receipts pause for 1.6 s; the slowest append takes 2.1 s |
| `auditlog handover` | Receipts pause for 0.33 s; the slowest append takes 0.48 s |
| 14 nodes are down; the other members send the load | p50 167 ms, p99 280 ms |
| They return after about 30 s | Over the next 20 s the p50 is 225 ms, and the worst second's p99 382 ms. No leader change |
| A site is cut off for 6 s | The others' p99 is about 800 ms for 2 s when it returns. No leader change |
| One member also sends 50,000/s to one key | The other members' p99 is at most 303 ms. No leader change |
| 14 liars slander the others, and two of them in a row lead and censor the busiest member | That member waits 6.6 s at most. Nobody is banned |
| 14 liars equivocate | Their leader is banned; the slowest append takes 0.6 s |
| 14 liars flood | p99 361 ms. No leader change |
| 14 liars equivocate, flood, forge, serve false data and withhold, all at once | Their leader is deposed for lack of progress, and nobody is banned. The slowest append takes 6.3 s; from 4 s after the attack starts, each second's p99 is at most 954 ms |
| `send_whole_blocks = true`, on release 0.1.0 | The leader's link saturates at 1,540/s |
| `use_datagrams = false`, on release 0.1.0 | p50 442 ms, p99 1,023 ms |

### Overload

Version 0.2.0. Offered 80,000 to 95,000 entries/s for 28 to 100 s, one shard saved 39,295, 43,005 and 45,433 a second in three runs, with no leader change and at most 604 MiB per node.
Up to seven slow nodes fell behind, and caught up afterwards.

### Thirty minutes

With release 0.1.0, one shard on 45 two-core machines at MTU 9000 took 500 entries/s for 30 minutes with **no election**, no error and no member losing its
eligibility. Every 30 s up to three followers were frozen for 1 to 5 s, and 15 bursts added 10% loss on every link, for 3 s each and once for 24 s.
The p50 was 224 ms, the p99 529 ms and the highest RSS 273 MiB.

## The whole cluster

Version 0.2.0, one run per row.

| Shards of 45 | Entries/s | Seconds | p50 | p99 | p99.9 | p99 per shard | Mean cores per node | Highest RSS | Bytes sent per entry byte |
|---|---|---|---|---|---|---|---|---|---|
| 12 | 150,000 | 300 | 157 ms | 242 ms | 345 ms | 220 to 259 ms | 0.59 | 494 MiB | 2.19 |
| 12 | 300,000 | 45 | 198 ms | 339 ms | 653 ms | 266 to 390 ms | 0.53 | 586 MiB | 2.07 |

Every generator reported, every append got a receipt, and every receipt was compared with the log. No leader changed in a
measured period. The worst member's p99 was 546 ms at 150,000/s, and 3.4 s at 300,000/s, on a machine that lost over a core. An earlier build held 300,000/s for the full 60 s, with a p99 of 1.1 s.

- **The machines were chosen.** Of 194, the 14 that did worst in a 7 s processor test were dropped, and the busiest members got the best.
  During the run the average machine still lost 0.2 core to other tenants, and the worst 1.5.
- **The MTU is 9000.** The test network cannot carry three nodes a machine at 1500, and no MTU in between was tried. The most run at MTU 1500 was
  three separate shards at 12,500/s each.

### Failures at 150,000 entries/s

Version 0.2.0. One run of 135 s on the same machines, 22 s after the load began on new processes. Each failure lasts about 6 s, and a restarted node listens after 4 s more. The p99 figures are those of single
seconds, for the clients outside the site that is cut off. The 14 members that lose power send nothing; the others send the whole load.

| Second | Failure | p99 when it strikes | p99 during the return | Start command to ready, median and most |
|---|---|---|---|---|
| 5 | The 12 nodes of the third-busiest member are killed; its clients go on | 536 ms | At most 510 ms | 19 and 22 s |
| 35 | All 12 leaders are killed | 2.8 s; under 500 ms after 7 s | At most 358 ms | 16 and 27 s (7 nodes) |
| 65 | One site is cut off | 1.8 s for 3 s, while leaders there are replaced | **0.6 to 1.8 s for 5 s.** The site's own appends take up to 10 s | |
| 97 | 14 members lose power, and their unsynced writes | **Up to 15.4 s** | **Over 500 ms until second 126** | 17 and 32 s |

**Returns break the p99 of 500 ms, and the power loss broke P8 in one shard**, which paused for 10.3 s and went through 17 terms; the other shards had 1 to 4. With 14 members down,
every remaining node is needed, and one machine of shards 0 to 2 lost 3.3 of its 6 cores to other tenants. [The journal](full-cluster.md) has the other runs.

All 23.5 million appends got a receipt. All 540 logs verified offline, with one root per shard. `bin/testkit check` found every receipt at its index
in the log of a member that had lost power, with a quorum's signatures (P1 to P4 and P6; the run had no reads, and the checker was not told of the faults).

## Cost by cluster size

A build older than 0.2.0, without the early prepare vote. One shard on the wide-area network, with 6-core machines at MTU 9000; 12 s per row. The 100 members share 45 machines, so
up to two of a node's 99 peers have no delay. No row had an error or a leader change; the highest rate of each size was not searched for.

| Members | Entries/s | p50 | p99 | Blocks a second | Mean cores per node | Highest RSS | Bytes sent per entry byte |
|---|---|---|---|---|---|---|---|
| 4 | 12,500 | 100 ms | 112 ms | 175 | 0.87 | 288 MiB | 2.70 |
| 4 | 25,000 | 101 ms | 120 ms | 246 | 1.03 | 366 MiB | 2.35 |
| 16 | 12,500 | 123 ms | 154 ms | 120 | 0.99 | 302 MiB | 4.26 |
| 16 | 25,000 | 139 ms | 172 ms | 59 | 0.75 | 410 MiB | 2.81 |
| 45 | 12,500 | 159 ms | 184 ms | 39 | 0.71 | 333 MiB | 2.20 |
| 45 | 25,000 | 179 ms | 214 ms | 21 | 0.67 | 451 MiB | 2.09 |
| 100 | 6,000 | 178 ms | 234 ms | 18 | 0.58 | 321 MiB | 2.58 |
| 100 | 12,500 | 197 ms | 270 ms | 17 | 0.61 | 371 MiB | 2.19 |

The block interval grows with the member count, which keeps a node's cost level. With 16 members or fewer every chunk gets strong parity,
which is up to half of the bytes at this MTU.

### Memory and restart time against log size

Version 0.2.0 or older. Four members on 4-core machines without delay took 50,000 entries/s. Then each node in turn was killed and restarted with its log
out of the page cache. The ranges cover the four nodes.

| Log per node | Start command to ready | RSS 15 s later | Live heap | Peak RSS under the load |
|---|---|---|---|---|
| 1.7 GiB | 2.8 to 4.2 s | 178 to 214 MiB | 12 to 22 MiB | 549 to 1,039 MiB |
| 18 GiB | 3.2 to 3.4 s | 176 to 204 MiB | 15 to 20 MiB | 740 to 1,067 MiB |

That load was above their capacity at times (5% and 1% were refused), so the last column shows full queues, over 36 s and 324 s.

## One machine

An otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, and default settings. Its disk takes 2.4 GB/s for about 14 GB and then
520 MB/s, which is less than 45 copies of 12,500 entries/s. See also the [gateway](measurements-moved-from-the-manual.md#the-gateway) and
[offline verification](measurements-moved-from-the-manual.md#audits).

### Processor time per entry

Current version. 45 nodes and the load share 24 Zen 3 threads on loopback. **The targets of 0.36 CPU-seconds per 1,000 entries and 57,000 entries/s are missed.** Against 0.2.0, the shard takes
about 20% less processor time at 13,000 entries/s, with lower latency, and about the same at 30,000. Its peak was higher in two pairs of three, but the ranges overlap.
**Under overload its largest node took more memory in every pair.**

```sh
TMPDIR=/dev/shm taskset -c 0-23 benchmarks/compare --profile loopback --stages 13000:25:7,30000:4:6,55000:3:5 .
benchmarks/roofline
```

Each stage is `RATE:WARM-UP:MEASURED`, in seconds. The data is on tmpfs, where a sync writes nothing, because the disk cannot sustain these rates. The versions ran alternately.

| Offered | Measure | Current | 0.2.0 |
|---|---|---|---|
| 13,000/s | CPU-seconds per 1,000 entries | 1.43, 1.33, 1.40 | 1.74, 1.74, 1.74 |
| | p50, ms | 78, 84, 80 | 261, 134, 122 |
| | p99, ms | 214, 192, 162 | 1,173, 388, 274 |
| 30,000/s | CPU-seconds per 1,000 entries | 0.60, 0.61, 0.61 | 0.88, 0.60, 0.59 |
| | p50, ms | 176, 183, 164 | 1,123, 195, 198 |
| | p99, ms | 380, 369, 250 | 6,382, 350, 320 |
| 55,000/s | Receipts a second | 44,138, 46,999, 43,668 | 31,297, 39,674, 44,402 |
| | CPU-seconds per 1,000 entries | 0.48, 0.45, 0.50 | 0.70, 0.56, 0.50 |
| | Entries without a receipt | 0%, 7.9%, 4.8% | 10.7%, 5.4%, 2.1% |
| | Highest RSS, MiB | 735, 714, 715 | 598, 594, 683 |

No leader changed in a measured period, and every receipt of these stages matched the log. The first run of 0.2.0 waited 7.7 s for the host's processors, and the others at most 1.3 s.
Hosts differ: in an earlier series, with another driver, 0.2.0 reached up to 53,806 receipts a second.

A second series alternated with release 0.1.0, and ran only the first two stages. It also had no leader change, and passed the log check.

| At 13,000/s | Current | 0.1.0 |
|---|---|---|
| CPU-seconds per 1,000 entries | 1.40, 1.49, 1.53 | 1.70, 1.75, 1.76 |
| p50, ms | 78, 58, 66 | 250, 194, 191 |
| p99, ms | 169, 129, 194 | 527, 433, 364 |
| Highest RSS, MiB | 318, 318, 320 | 604, 368, 385 |

The *roofline* is the work that no implementation of this protocol avoids. [The journal](processor-options.md) has the options that were tried to approach it. These three runs are from an earlier build, on a busier host.

| Entry | Offered | CPU-seconds per 1,000 entries | Roofline |
|---|---|---|---|
| 100 bytes | 170,000/s | 0.111 to 0.125 | 0.050 |
| 1 KiB | 55,000/s | 0.49 to 0.54 | 0.225 |
| 64 KiB | 750/s | 25.8 to 28.5 | 12.9 |

### Memory

**Under overload a node exceeds the target of 512 MiB.** In the three runs of the current version above, the largest node reached 714 to 735 MiB, against 393 to 396 at 30,000 entries/s and 318 to 333 at 13,000.
On earlier builds, the median node reached 376 to 428 MiB under overload, and 55 s after an overload a node kept about 210 MiB, against a target of 200.

Catch-up was measured only on 0.2.0. Under overload it took 550 to 910 MiB ([journal](jvm-options.md#thresholds-and-heap-growth)), and up to 1,115 MiB for a backlog of 1 GB in a shard of four, mostly garbage ([journal](hedged-pulls.md#the-lookahead)).

### 540 nodes

```sh
auditlog cluster up --directory c --members 45 --shards 12
auditlog bench --directory c --members 0 --rate 120 --warmup 10 --duration 15
```

Version 0.2.0 or older. At 17 nodes per core the launcher picks lighter JVM options and `timer_scale = 5`, **so failures take five times as long to detect**.
Other jobs ran on the machine meanwhile.

| | Two runs |
|---|---|
| Until every node takes appends | 135 and 146 s |
| RSS per node | 111 MiB, at most 117 after load; about 47 GiB in all, as the nodes share their libraries |
| Idle processor time per node | 0.018 to 0.024 core |
| Leader changes in 75 and 120 s of idling, and under the load | None |
| 24 entries/s from one member to all shards (second run) | p50 450 ms, p99 1.3 s, no error |
| 60 entries/s from all members, without warm-up (first run) | p50 8 s, p99 14 s, no error |

With the usual settings, an idle node of a 45-member shard takes about 0.12 core and 180 MiB ([journal](one-machine.md)).

### Catch-up

Version 0.2.0 or older. One of four members is killed, the others take load for 30 s, and it is restarted with its disk. With `-Xmx400m`, it was ready after 31 s for
1,962 MiB: 66 MB/s, start-up included, against a target of 50. Its peak RSS was 530 MiB; with the default heap, an earlier build reached 1,131 MiB ([journal](catch-up-pacing.md)).

### Commands

Version 0.2.0. Seconds for one shard of four members, with sealed entries and the start of the JVM, on an otherwise idle 32-core AMD EPYC virtual machine.
Each range is three runs on a new cluster. The large input is 1 GB in a million lines (`head -c 750000000 /dev/urandom | base64 -w 1000`),
and gives 1.5 GB of receipts.

| Command | 3 lines | 1 GB | Peak RSS at 1 GB |
|---|---|---|---|
| `append` | 0.7 to 0.8 | 12.3 to 13.2 | 633 MiB |
| `read` | 0.6 to 0.7 | 5.5 to 6.6 | 463 MiB |
| `verify receipts` | 0.7 to 0.8 | 2.8 to 3.2 | 252 MiB |
| `prove consistency --receipts` | 0.6 to 0.7 | 2.4 to 2.7 | 437 MiB |
| `prove inclusion` | 0.6 to 0.7 | 0.7 | 178 MiB |
| `status` | 0.6 to 0.8 | 0.6 | 174 MiB |
| `audit` | 0.8 | 1.4 | 387 MiB |

A large `append` keeps 32 MiB in flight, which about fills its home node's queue and event loop ([journal](client-speed.md)).
On two cores, a gateway saves its first line 1.9 to 2.3 s after its start, for 3.1 to 3.7
CPU-seconds.

### Anchors, the lookup index and archiving

Version 0.2.0 or older. With two shards of four members at 25,000 entries/s, anchors and the index cost less than runs differ. `archive` on the nodes' own disk raised the p99 from
26 to 29 ms to 39 to 50 ms while it ran ([journal](baseline.md#anchors-the-lookup-index-and-archiving)).

## Not measured

100 members on 100 machines, and 12 shards below MTU 9000.
