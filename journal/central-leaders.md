# Central leaders

**Removed**, because [liars captured the leadership](liars-capture-the-central-leader.md).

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

## Why it is off by default

At first the preference was on, scripted scenarios stopped at ledger version 2, and seven fault schedules turned it off. So no test of "liars cannot depose a leader" ran the default rules.
At version 3 with the preference, 101 of 354 tests failed, most for the expected handover. With a genesis chosen to have a central first leader, 15 still did.
In five of them, false round trips made that honest, central leader hand over; with 45 members a liar led after 11 s. No rule on the reports can prevent that, because they equal those of another geography.
On a busy host, two wide-area schedules also failed because the handover came 30 s or more after the start.

Waiting in those tests until the leader is settled was committed and taken back: it weakens a released promise. The preference is off instead. That gives up a p50 of 148 ms on 45 machines, against 168 ms from the worst site.
Scenarios and sweeps now run version 3 with the defaults, and two of three random seeds turn the preference on.

## What else version 3 found

Its genesis also gives the scenarios another leader ring.

| Finding | Fix |
|---|---|
| A leader handed over to a member that sent heartbeats and no votes | The successor must be a voter |
| Two seconds without heartbeats raised a least round trip by 2 ms, and a central leader appeared remote | It rises per sample |
| A leader whose link got 300 or 400 ms slower missed its early handover in 8 of 20 runs (6 of 20 at 6498a667), because the controller took the delay for saturation | A constant delay that began before the saturation counts unless packets are lost: 0 of 20. The cost: 5 instead of 4 handovers in 64 sweep cases with suddenly narrowed links and deep buffers. The controller's later check for a constant delay alone misses 1 of 20 |
| With every disk slow, a leader handed over in 1 of 3 runs of `pauses-and-clocks`. The likely cause: peers' hops are capped at 2 s, and its own write age was not | The same cap |
| A node fetched a payload beyond its memory budget while lower headers were unknown | Unknown blocks count |
| With a starved node in the quorum, a crashed idle leader was suspected only after 2.5 s | Its silence has a timeout with one hop instead of five |
| Committed headers delayed the offer of a conflicting one | See `OfferScheduler` |
