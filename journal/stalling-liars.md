# Fourteen stalling liars in a row

## Problem

Liars that answer and then stall cost a timeout each. The ring is public, so 14 neighbors can be chosen. The aim was 10 s.

## Options

Simulator, 45 members, wide-area network, seconds from the first liar's term to an honest leader's checkpoint, 3 or 4 seeds each. The liars' delays were set
just below the timeouts under test.

| Liars stall | 500 ms and 700 ms | Always 300 ms and 400 ms | 55% from the third stalled term |
|---|---|---|---|
| Before the election | 7.3 to 8.2 | 4.5 to 5.4 | 4.9 to 5.7 |
| After a late election | 14.7 to 15.0 | 8.6 to 9.3 | 9.6 to 10.0 |
| After a late first block | 17.7 to 18.5 | 15.8 to 16.1 | 12.4 to 12.9 |

Fixed short timeouts wasted no honest term in 36 simulated splits. But the simulator has no processor load, and on a starved machine they would fail every honest
candidate until they double, 15 terms later. So they are shortened only after two terms in a row have timed out, while blocks take at most 300 ms, and for at most
`f - 1` terms. That rule also shortens the grace for overdue records, which is what ends a term after its first block. It was not tested on real machines.

## Inflated timeouts

Timeouts stretch with the time from a node's own prepare vote to the checkpoint. A lying leader that sends one honest node its blocks 750 ms early inflates
that node's average, and deposing a liar takes all 31 honest suspicions. The average changed only at checkpoints, so it stayed for all 13 accomplices.

| | Seconds |
|---|---|
| Before | 46.5 to 53.0 |
| A new term caps the averages at multiples of the commit time, in which the leader has no part | 23.1 to 23.5 |
| Also with shortened timeouts | 21.8 to 22.4 |
| Also with the stretch halved after each stalled term from the second on (one seed, which took 23.4 before) | 18.4 |

The first attempt at this attack showed almost nothing: the liars' own replicas added their suspicions and announced the completed proof.

Real nodes showed the same effect without a liar's help: on a cold shard each term without an election lasted 1.65 s instead of 0.5, 25 s in all, because
nothing committed to correct the stretch. On a machine at load 54, liars that stall after their first block held the shard for 29 s, with terms of 2.9 s falling to 1.3 s.
Both runs came before the halving.

## What remains

Liars that withhold their votes first leave a bare quorum, whose blocks take over 300 ms at 2% loss, so the timeouts are not shortened. About 18 s is the worst
that these liars reached; it is not a proven bound.
