# Following a change of capacity

## The problem

On 45 machines, a cap from 150 to 50 Mbit/s gave 6 s at 400 to 800 entries/s, and a lifted cap took 8 s to reach the load. After a leader change on fast links,
the busiest member's backlog lasted up to 7.7 s. A leader whose link alone narrowed was deposed, and did not hand over.

Figures are from `bin/testkit sweep`, one run each. Other changes landed in between, and any change redraws all losses, so 3 cases or 0.1 of the
[score](congestion-control.md#light-members-latency) mean nothing.

## The slow drain

The guess was that the busiest node's forwards are paced by their own throughput. A leader's crash, a split and two seconds of slow processors did not show that.
A delay of 60 ms on the **next leader's** packets did: `--members 16 --link 1000 --rate 12500 --skew 0.92 --fault successor_delayed`.
Two congested rounds in a row counted as a confirmed bottleneck, which was left in steps of 1%. Fair queueing then puts the whole backlog on the busiest member.
No trace shows that the real machines had this cause.

| Option | Worst p99 of a second in ms, three seeds |
|---|---|
| None | 2,595; 1,326; 2,101 |
| No pacing of forwards when only the own link is saturated | The same |
| Forwards get a share of the leader's link, and steps grow with the distance from the last limit | 2,599; 1,320; 2,101 |
| The share, steps that double beyond the last limit, and only loss or a second episode confirms a bottleneck. Kept | 1,801; 1,326; 1,675 |

## Narrowing

Four causes showed in traces of single rounds.

1. A known capacity fell by at most a fifth per round, and the first estimate was the old rate even at 35% loss.
2. After a repair, the average block time set an interval of up to 500 ms, while the link limited the block size. The leader used a tenth of its rate for 3 s.
3. Every follower asked the leader for the chunks that still waited at the relays.
4. At the onset of a load, small shards sent whole blocks, at twice the bytes. Lost ones were slow to fetch.

Set N is `--sample 24 --seed 2000 --no-recovery --variant narrowed --members 4,5,7,7,10,16 --link 35 --load 1.2,1.5,2,4`.

| Option | Passed of 24 | Score | Kept |
|---|---|---|---|
| None | 14 | 0.92 | |
| Alone: a stall keeps a node saturated | 14 | 0.97 | No |
| Alone: forwards limited by the quorum's rate | 14 | 0.95 | No |
| The capacity falls by the share that was lost or queued, with the slow drain's changes | 14 | 0.83 | Yes |
| Added: loss lowers the first estimate | 14 | 0.73 | Yes |
| Added: the `f` worst paths count like the quorum's worst, since tail drop hits the last recipients | 17 | 0.67 | Yes |
| Added: no longer interval while the link limits the block size | 19 | 0.61 | Yes |
| Added: a first short queue lowers the capacity by a tenth, not a fifth | 19 | 0.60 | Yes |

Set K cuts a saturated shard to a fifth: `--variant narrowed --wide-link 120 --link 25 --rate 9000 --members 10 --queue 70,300,1000 --seed 1,2,3,4,5 --seconds 6 --no-recovery`.
**No case of it meets the light members' p99**: the blocks in flight alone need over a second, and their repair two more.

| Options added in turn | Throughput misses of 15 | Mean ratio | Score |
|---|---|---|---|
| Those above but the last; one term ended | 7 | 0.81 | 2.50 |
| Queue growth is related to the busy time and the peak rate, not to the round and the old capacity | 3 | 0.86 | 2.10 |
| After a decrease, only that round's peak counts | 2 | 0.87 | 2.06 |
| On narrow links the leader is asked for data chunks last | 2 | 0.89 | 1.89 |
| Repair timeouts that cover all blocks in flight; rejected | 1 | 0.86 | 1.90 |

With 16 members, 7 of 18 such cases ended a term before the second row, and none after it. Using the longest queue of a round, not its last, lowered their ratio from 0.84 to 0.76.
From 150 to 50 Mbit/s with 25 members, seconds 4 to 8 carried 853 entries/s with an election before, and 2,819 without one after the first three kept rows of set N.

| Other options | Case | Result |
|---|---|---|
| Code blocks while the send rate is over twice the deliveries. Kept | 4 members, 50 Mbit/s, 300 ms, 5% loss, 15 seeds | 12 passed and two terms ended; then all passed |
| A queue within the jitter does not lower the first estimate. Kept | 4 members, 25 Mbit/s, 1 ms, 12 seeds | 10, then 11 |
| Forget an unconfirmed capacity sooner | The same | 10, then 7: TCP hides the queue of a node without a limit |
| A follower takes its downlink's queue for congestion | 20 `followers` cases | 16, then 13 |
| Half of the time for a congested straggler | The same | 15 either way |
| Higher thresholds under an external queue | 15 `tcp` cases | 11, then 12; the flow still took up to 99% of a deep buffer's link |

## A narrow leader

Forwards filled its **downlink**, so too few arrived to fill the uplink, and only the uplink was measured. Followers deposed it after 1.8 to 2.6 s in 8 of 8 cases
(`--variant leader --members 7,16 --link 50,100 --queue 50,250 --load 2.5`).

| Option | Handovers of 8 | Cost |
|---|---|---|
| An inbound queue starts the probe; a saturated uplink then hands over at once | 4 | |
| Either direction suffices, and a clear tick does not restart the probe | 8 | 5 needless handovers in set N |
| The probe does not advance behind a long queue | 8 | 1 in set N, and others under a light load, after a short delay and in `shared-links`. Committed and reverted |
| Only a full downlink hands over at once. Kept | 8, after 1.2 to 2.0 s | |

## Open

- Narrow followers that the quorum does not need still lag, since the leader runs at the best one's rate.
- Beside a TCP flow that fills a deep buffer, a node gets a few percent of the link.
- A wait for the processor of over 200 ms counts as a network queue. Ignoring the queue while processors are saturated carried 1,000 instead of 150 entries/s
  at a twentieth of the speed, but none instead of 140 at a twenty-fifth.
- The two samples of 60 cases passed 50 and 53, as before. The first now has one needless handover (4 members, all links narrowed, seed 33).

## Real processes

All runs shared 32 cores with other work, so they show no limit of the product, and no run of the old code alternated with them.
Those at a load average below 80 had the reverted handover rule and central leaders.

| Schedule | Load average | Result |
|---|---|---|
| `shared-links` | 114 | Passed: 3,837 entries/s, 33 of 60 Mbit/s for the flow, no term ended |
| | 134 | 3,678 entries/s, 12 Mbit/s, no term ended; P8 missed by a pause of 26 s |
| | 54 | Failed: all three leaders were on one member, and handed over |
| `narrow-follower-links` | 77; 95 | Passed: 3,608 and 3,767 entries/s, no election |
| `narrow-links` | 148 | Failed: 1,623 entries/s and a pause of 16 s; no election |
| `narrow-leader-link --members 7 --wan` | 57; 144 | A handover both times. Passed with a pause of 3.6 s; P8 missed by one of 15 s |
| `slow-bare-quorum --members 7 --wan` | 37; 93; 113; 140 | **Failed all four**: three had no receipt within 10 s of the fault. Pauses of 9, 11, 29 and 21 s |

[route-changes.md](route-changes.md) traces `slow-bare-quorum`.
