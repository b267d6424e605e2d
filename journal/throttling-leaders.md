# Leaders that throttle

Figures are from the simulator on the wide-area profile, one seed each unless stated. Rates are entries of 1 KiB a second.

## Problem

Half of an equal share excused any backlog, whatever the total. A leader that took 160 KB a second from each of 45 members held the shard at 4,399 of 12,500 and stayed.
Escalations went one at a time, 128 KiB each. Reading the code showed a second gap: any pause of 410 ms between checkpoints postponed escalations, so a leader could postpone them for good.

## What followers can know

An honest leader with a lying "victim" looks the same as a faulty leader with an honest one, unless the victim shows its data to every node that has to suspect. The leader
learns what was shown and can take exactly that. So a member's guaranteed rate is the rate at which it can broadcast, and a leader that takes every escalation cannot be
deposed for one member's sake. The aim became: serve the member within a second, or lose the term.

## Options

| Option | Result |
|---|---|
| Stream all bundles to all peers; excuse a backlog only by the followers' measured capacity | The throttler went after 4.5 s, probably because the unpaced streams lost packets. But 4 of 70 random saturation cases had elections, and one a handover |
| Why those failed | Followers know a capacity only once it has limited them. The leader's link often saturates first, windows open slowly at 300 ms, and pacing rates probe 100 times above the link |
| Also excuse a backlog near the shard's peak throughput, take the minimum pacing rate of 5 to 10 s, let excuses lapse slowly, and ramp the stream (kept) | No election in 68 random cases. The throttler stays, at 10,989 over its first 10 s and 11,400 to 12,400 once streams run. The p99 keeps growing, 5.3 s after 10 s, as the busiest member needs 44 x 2.9 MB/s |
| A stream lasts twice as long as the starvation has | A leader that waits for its end caused a wait of 1.1 to 1.4 s each time, twice in 16 s. A fixed 10 s is simpler |
| An escalation expires after one turnaround instead of two | An election with 4 members at 25 Mbit/s: offers were lost at the leader's full link. Two were kept, and repeated lateness is summed instead |
| Derive the reordering time and the longest pacing interval from the hop and the block period | An election and a handover in 8 seeds of that case. Both stayed constants |

Not built:

- Suspecting once more than `f` members escalate. Fourteen liars and one cut link would depose an honest leader, and a faulty one would pick 14 victims, who send three quarters of the load.
- Erasure-coded escalations, which would raise a member's guaranteed rate from a 44th of its link to about half. Honest nodes would relay for any member, which needs its own budgets.

## The reserve

The turnaround had been shortened by 50 ms so that a leader that sends 750 ms late would exceed it. Now half of the slack is a reserve: what one report waits beyond the rest is carried to the next.
That leader goes within 10 s on three seeds, and one that delays blocks by 400 ms stays, with waits of 0.6 s. On saturated links the reserve ended a term at 300 ms round trips, so it is not charged there.

The extra time for a term's second block became unnecessary once the term's first checkpoint counted as progress. Fourteen liars that stall after their first block cost 6.7 s instead of 6.1 s, which is below the 9.3 s of those that send two.

## Honest leaders

| Case | Change | Result |
|---|---|---|
| 3 of 10 members outrun 3 honest nodes on 20 Mbit/s links, stop voting and suspect | None | The term ended in 11 of 12 seeds |
| | The changes above | 4 of 12 |
| | Stragglers stop their clocks. They had suspected while catching up, and a suspicion lasts until its window closes. The liars now also send false reports | 4 of 24 |
| | Reports that waited through the stall are not judged | 4 of 36; 1 of 24 with the later congestion control and code rate |
| 16 saturated links narrow from 150 to 25 Mbit/s, with buffers of 300 ms | None | Deposed for censorship in one of four cases |
| | Inclusion timers run backwards while `f + 1` peers are saturated and a block is late | None of the four |

A node also stopped reporting a slow leader while resources are saturated. That was meant for handovers in 4 of 24 seeds, which turned out to be verdicts against a liar that led. It is kept, without a measured gain.

## Requested resends

A leader's requests made a home node send its bundles over six times. Answering once per bundle made a narrow node's second loss wait for a timeout, and `FalseMeasurementScenarioTest` got 541 where it asks for 555.
A credit of the bytes sent unrequested has the same bound and passed. That test is a weak witness: 5 of 12 seeds were below its limit at the time.

## Seed 702085696

Its liar leads and withholds its messages from half of the members, under 255 KiB entries. The seed draws other faults today, so `SlowLeaderScenarioTest` has its settings and that lie. New entries waited at most 2.9 s on four seeds.
The earlier faults of the seed are not replayed, and the scenario was not run on the code that failed.
