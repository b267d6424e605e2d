# Forty-five nodes on one machine

**Problem.** The first complete build did not carry 12,500 entries/s on 32 cores. In two runs of 60 s after 15 s of warm-up, 22% and 1.5% of
the entries got no receipt, with 9 and 1 leader changes, at 2.39 and 1.81 CPU-seconds per 1,000 entries and 1,178 MiB per node.

**Method.** An otherwise idle virtual machine with 32 AMD EPYC threads, Temurin 25, real processes with fsync, TLS and signatures. Each
figure is one run. The host's other tenants took up to 25% of the CPU time in some runs, so differences under about 20% between runs mean nothing.

## What limits it

| Limit | Evidence |
|---|---|
| The compiler | Each JVM spends 8 to 16 CPU-seconds compiling: 11 to 22 s of the whole machine. Until then SHA-256 runs at a tenth of its speed |
| Signatures | One check takes about 80 µs with both threads of a core busy, not the 40 first assumed. There are about 105 per block and node |
| The disk | 45 writers with `dd oflag=direct,dsync` get 2.0 to 2.5 GB/s for 14 GB and then 514 to 571 MB/s. Peak load needs 630 MB/s, so long runs end disk-bound with the CPUs 50 to 60% idle |

## Changes

| Change | Result |
|---|---|
| G1 and less inlining ([jvm-options.md](jvm-options.md)) | 1,178 to 479 MiB. Still 11% (TCP) and 1.9% (datagrams) without a receipt from a cold start |
| Block interval from queueing delay (a third of the time above the fastest block) instead of an eighth of the block time, with a window of 1 s | 1.4% and 1.5% without a receipt. The longer window later let overload depose a leader on saturated links, and was cut back |
| `DEGRADED` counts slow time up and other time down, and leaves out the leader's own sync | One false handover in each of the two runs before; in the eight after, one leader change, whose cause was not recorded |
| The client stays with a node that delivers late; `bench` buffers 64 MiB | No entry refused. These two and the previous change were measured only together |
| Warm-up of the per-byte code at start | p99 of the first 20 s: 16.2 s to 6.9 s |
| C2 thresholds times five, on top of that | 6.9 s to 2.4 s. TCP instead gave 2.7 s, but datagrams stay the default because they win under loss |
| Coding inputs gathered into one buffer | Decoding of uncached chunks: 0.61 to 0.72 ns per byte before, 0.42 to 0.73 after. Within the noise, except at 4 MB with huge pages (1.66 to 0.57) |
| Above 16 MB/s, longer blocks and `k` up to 87% | 1.41 bytes sent per entry byte at 30,000/s, against 1.7 to 1.95 at peak. Not measured by itself |

## Wrong guesses

Groups of eight nodes in one cluster got different options. CPU-seconds per node over 16 s at 12,500 entries/s:

| Options | Event loop | Process | Peak RSS, MiB |
|---|---|---|---|
| Defaults | 5.13 | 7.33 | 314 |
| Transparent huge pages | 4.92 | 6.97 | 388 |
| Huge pages and a fixed heap | 4.76 | 6.67 | 424 |
| Huge pages and the serial collector | 5.01 | 7.39 | 554 |
| The JDK's default inlining | 4.92 | 7.72 | 418 |

Address translation under virtualization was the suspect, and explains 5%. Reduced inlining was suspected of slowing the coding kernel, and does not.

## Where the time goes at 30,000 entries/s

One follower, TCP, data on tmpfs, 8 s of samples after 36 s of load: 21 µs per entry, or 0.97 CPU-seconds per 1,000 for the shard. The target of 0.36 needs 8 µs.

| Work | µs per entry |
|---|---|
| TLS and sockets, out and in | 2.6 and 2.5 |
| Signature checks | 2.6 |
| Compiler, still running | 2.3 |
| Collector | 2.1 |
| SHA-256 | 1.9 |
| Erasure decoding | 1.6 |
| Storage | 1.6 |
| All else | 3.8 |

No part exceeds an eighth. The bytes alone (TLS, hashing, decoding, storage) take 10 µs on these shared cores, so the target is out of reach
without fewer bytes or passes. Next to try: pooled off-heap payload buffers, which would remove most collector time and two copies.
[processor-time.md](processor-time.md) continues from here.

## 540 nodes

`cluster up --members 45 --shards 12` with the usual options did not finish in 420 s on 128 GiB, and many processes died. The guess was
memory. Measuring 45 idle nodes showed a nearer limit: each took 180 MiB (95 GiB for 540) and **0.12 core, which is 65 cores for 540**.
The budget is 0.059. Other jobs shared the machine in all runs below, at a load average of 25 to 70 before ours.

The idle profile is flat: signatures take a quarter, and the rest is about 500 events a second (votes, heartbeats, reports, feedback)
at over 100 µs each, because every wake-up finds cold caches and code that still collects profiles.

| Change | Nodes | Idle cores per node | Other results |
|---|---|---|---|
| None | 45 | 0.12 | 6.0 CPU-seconds to start, 130 to 150 MiB anonymous memory |
| Empty blocks every 500 ms instead of 250, after 5 s without entries | 15 of 45 | 0.127 | **No gain by itself**, on a busier machine. By the code, datagram feedback that votes used to carry now left alone; it now waits 500 ms too |
| That, with C1 only | 15 of the same 45 | 0.092 | 5.5 CPU-seconds to start against 7.5; 111 MiB against 116 to 140 |
| That, with the serial collector | 15 of the same 45 | 0.095 | 5.3 CPU-seconds; 85 MiB |
| All of these | 540 | Saturated from 200 nodes on | Stopped at 465 nodes after 371 s, with 43 terms and 47 GiB |
| All of these, and `timer_scale = 5` | 540 | 0.021 to 0.024 | Up in 135 s with 47 GiB; no term ended in 75 s |
| The same with two vote rounds instead of three | 540 | 0.018 to 0.019 | Up in 146 s; no term ended in 120 s |

The wrong guess was that saturation would be harmless, since a node that is scheduled late handles many messages at once. Instead
lateness made work. In 25 s one node tripped 30 circuit breakers, sent 1,000 messages over TCP instead, replaced 3 connections, and repeated its
status and votes to 44 peers, which answered with certified ranges.

Options not built: a protocol-wide dormant mode with a block every 2 s would need every liveness timer, the transport's heartbeats and the
scores to agree on when it applies, also with nodes of the previous release, to save a tenth of a core that a real member does not miss.
`timer_scale` slows all of them together with a few lines, and only `auditlog cluster` sets it, for one machine with over 8 nodes per core.
Its price is that failures take that many times longer to detect. A class cache for nodes was not tried again: memory was not the limit.
