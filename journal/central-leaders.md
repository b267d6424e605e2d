# Central leaders

## Problem

On the five sites of the wide-area profile, the propagation floor of an append depends on the leader's site, and the ring chose that site blindly.

| Leader's site | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Distance (round trip to the 30th peer), ms | 55 | 45 | 40 | 45 | 60 |
| Floor, median / worst member, ms | 90 / 115 | 85 / 105 | 80 / 92 | 90 / 100 | 92 / 115 |

## What cannot be had

The central site has 9 members, and 14 may be faulty. A faulty member can make honest peers measure any round trip to it, because a heartbeat states how long
its sender held the echo. Nine faulty members can therefore produce exactly the reports of an honest central site, and a rule that always ends at that site
ends at a faulty member in their world. Paired comparisons, symmetry checks and the triangle inequality do not separate the two. So the rules bound
the number of turns that faulty members get, and do not try to detect them.

## Options

Only the first and the last were built.

| Option | Outcome |
|---|---|
| Filter the eligible set to the 2f+1 most central, always; a remote leader hands over as `DEGRADED` | The first draft. 29 members span three sites, so only 9 of 29 terms are central. It also shortened the ring after failures, and 29 of 434 tests failed |
| The same, and each leader hands over until one is central | Up to 20 handovers, and any faulty member on the way keeps the term |
| Hand over to the nearest member | One member with forged timestamps gets every turn |
| Exclude a preferred member after a strike | It hands over just before the strike, and is preferred again |
| Turns that expire after a day | Faulty members could still get every turn, since honest leaders change less often than 14 times a day |
| **One turn per member in a cycle of 2f+1, the nearest first** | Chosen. It keeps the first option's bound of f in 2f+1, and the first nine turns are central. The cost: turns 10 to 27 go to sites 1 and 3 |

The ledger names the successor, but the leader sets the flag. A forced flag would hand over to a successor that has just crashed, or during an overload.
The header has no room for a successor, so the flagged header's eligible set omits the members before it, and the ring and the elector are unchanged.

A margin of 3 ms was a wrong guess: an idle simulated shard measured 44 ms for its leader at site 3 and a radius of 41, and stayed. It is 2 ms.

## Gain

Simulator, 45 members, light load, one seed (`CentralLeaderScenarioTest`): the handover comes 11.3 s after the start, the slowest append through it takes 235 ms,
and the p50 falls from 109 ms (site 3) to 105 ms.

## The simulator's default

Scripted scenarios stop at ledger version 2 (`Settings.maxLedgerVersion`); random seeds and the tests of this rule use version 3. Scripts assume that the first leader stays.
Version 3 without the handover was tried as their default. Its upgrade shifts the random stream, and four tests then failed:
two cases of `SaturationSweepTest`, `PRETEND_SLOW` in `FalseMeasurementScenarioTest`, and the precondition of `deposedLiarLeavesNoStretchedTimeoutsToItsAccomplices`.
The two sweep cases depend on their seed either way: they missed in 3 of 10 and 3 of 60 seeds at version 2, and in 3 of 10 and 9 of 60 at version 3.
