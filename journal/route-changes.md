# A longer route is no queue

## The problem

`slow-bare-quorum --members 7 --wan` failed six runs in a row on a busy host. The logs of the last show one election, so timeouts were not the cause.
The simulator reproduced the slow drain at 1,000 entries/s, once a link could be delayed in both directions.

The leader's trace showed an open window, and a quorum rate that fell in every round, to 533 bytes/ms on links of 125,000. Blocks were limited to 6 KB.
A path's least delay rises by only 1 ms per second, so the new 400 ms counted as a queue. After the heal, the rate needed 12 s to grow back.
The rule for external delays did not stop the decreases in time: it needs four rounds without a reduction, and a round took over a second.

## Decision

`PeerPath` takes a delay for a longer route if it rises from no queue by over two ticks between two heartbeats, and the next heartbeat has the same delay within the jitter.
The queue is the lesser of two samples, so no round sees the step. Any shorter delay lowers the route's estimate at once. Both thresholds existed.
Round trips still include the step, so timeouts follow it.

| Simulator, 20 seeds | Before | After |
|---|---|---|
| First receipt for a new entry | 2.3 to 7.7 s | 2.3 to 4.4 s |
| Pending entries 5 s later | 2,647 to 12,617 | 982 to 1,676 |
| Their drain after the heal | 4.5 to 18.3 s | 0.4 to 1.3 s |

`SlowQuorumScenarioTest` has the case. A real queue can have the same shape, and is then understated until it drains.
In [sets N and K](capacity-changes.md#narrowing), N passed 19 of 24 either way, but one case's ratio fell from 1.01 to 0.92.
K went from 0 to 1 passed of 15 and from a mean ratio of 0.84 to 0.84, with one more throughput miss (0.84 to 0.79).

## Real processes

| Build | Load average | Result | First receipt | Longest pause in a healthy quorum |
|---|---|---|---|---|
| Before | 65 | **Failed** | Over 10 s | 6.8 s |
| Before | 21 to 25 | Passed three | 8.5, 2.8, 3.2 s | 7.1, 7.7, 8.5 s |
| After | 5 to 28 | Passed three | 3.4, 3.8, 5.0 s | 5.2, 4.9, 8.5 s |

The host had become less busy, and the old code passed too, so these runs do not show that the schedule passes on a busy host.
A fourth run with a trace (a pause of 6.6 s) had no decrease during the fault. Two other delays remain:

- At the heal, every node measured 10 to 27% loss and lowered its rate once. Presumably new packets overtake the delayed ones, which are then reported as lost.
- The slow member's entries waited 8 to 9 s, and most others at most 5 s, while the leader's window was open. This was not traced. The simulator has no client connections.
