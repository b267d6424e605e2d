# Coded escalations

Figures are from the simulator, with 45 members and one seed unless stated. Rates are entries of 1 KiB a second.

## Problem

[The earlier design](throttling-leaders.md) let a leader delay members without bound: throughput near its own peak was an excuse, and a stream cost its origin 44 copies.

## Options

| Option | Result |
|---|---|
| One witness per bundle | Not built. The leader can use up the witnesses one by one, with a timeout for each |
| Digests, which the leader pulls | Not built. A follower cannot tell who withheld the data |
| A code with `k = q - 1` (1.5 bytes per byte), and offers before suspecting | Not built. The guaranteed rate is then one follower's rate of offers |
| Reliable broadcast with `k = q - f` (2.6 bytes per byte; kept) | `q - 1` relays show that the leader has the batch. Under `THROTTLE` at 12,500 on 1 Gbit/s, the p99 settles at 0.5 s instead of growing past 5.3 s. Each node sends 540 instead of 190 Mbit/s |

## What the peak excuse had hidden

| Case | Change | Result |
|---|---|---|
| 3 of 10 members outrun narrow nodes and stop voting | Coded streams alone | Honest leader deposed in 17 of 30 seeds |
| | No streams or inclusion timers for as long after a catch-up as it took; no suspicion for a node's own backlog under overload | 1 of 60 |
| | Late votes count too, and a saturated backlog gets its transfer time | 0 of 100 over three settings; later 1 of 44, by the progress timeout |
| | Peers with full links count as stragglers | 0 of 95, with those 44 |
| An honest successor inherits megabytes of escalations | It must drain them at twice their rate | Still deposed: one timer covered the backlog |
| | Full slack while the throughput rises, or for early successors that log 512 KiB of the member | Kept in 4 of 4 seeds |
| Links narrow behind deep buffers | A timer keeps the most bytes that were in flight | No election. Counting the age of the oldest block had not helped |
| 4 members, 50 Mbit/s, 300 ms, 5% loss, 30 seeds | Streams begin before the capacity is known | 0.80 of the capacity instead of 0.88 |
| | A window for streams | 0.80, and 2 elections |
| | Streams wait after late votes | 0.82, no election. **The loss remains** |
| | They also wait after any slow block | 0.84. Rejected, because a leader can fake that |
| A round trip of 150 ms | Streams outran healthy blocks, never ended, and deposed the leader | They now wait four hops |
| 7 members, links narrow, 300 ms | An overdue header counts as late votes | No election, but a withholding leader held entries for 10.6 s. Counted once in 10 s: 5.2 to 6.2 s |

## Streams that saturate the shard

On 45 machines with two cores, and in the simulator at 400 Mbit/s, the streams saturated the shard. That excused the throttler, which stayed at about 4,000.
`ThrottleDetector` keeps the verdict from before the streams, and the simulated leader is out in the fourth second. Its first version took narrowing links for throttling.

It misses a leader with at most `f + 1` victims, and a second throttler in a row, which held 2,600 to 5,900 until the run ended 12 s later. From a saturated start the replacement took 10.7 s.
With processors at 60% speed, the honest successor lost its term too.

## Fourteen in a row

Liars that take escalations after 620 ms kept their terms for 3 s each while a streamed bundle had to be a turnaround old. A sustained turnaround gave 10.8 s in all,
and halving the summed lateness 9.7 s, or 10.1 s on another ring.

## A lower load is not throttling

Seeds 900081509 and 900087560 deposed a healthy leader. Three of four members had escalated once, so `ThrottleDetector` expected the earlier throughput for 10 s, and a dip in the
offered load 2 to 5 s later counted as throttling. The verdict now lapses when few members escalate and no congestion holds them back. Both seeds pass, and so do the scenarios with throttling leaders.
