# One complaint an hour, and proxies after it

Figures are from the simulator, with 45 members on the wide-area profile unless stated.

## Problem

A member had [four complaints](complaints.md), so a liar caused four handovers at once and 14 liars caused 56. The aim is one an hour. But an honest member needed the other three:
the lottery gives it a second faulty leader in 31% of cases.

## Why the budget alone cannot do both

After one handover, an honest member under a second liar sends the same reports as a liar under an honest leader. No rule on reports can serve the first and refuse the second.
These were rejected on paper for that reason:

| Option | Why not |
|---|---|
| The complainant leads, or a term that began with a complaint can be ended for free | Every refund is symmetric, so two liars get it too |
| Peers support a logged complaint that has no budget | The liar then spends the peers' budgets |
| Peers support a member that keeps escalating | A liar withholds its forwards and escalates. A leader that takes escalations at once passes any test on them, and they cost 44 copies |

## Decision

A peer must see the delay itself. A node that has spent its complaint, and whose bundles were late in the last minute, sends them to a *proxy* as well as to the leader.
The proxy forwards them like its own clients', and complains with its own budget if the leader keeps them waiting. Either the leader serves the member through the proxy, or it loses its term.
An honest leader takes every bundle that continues the log, so a liar gains nothing by using proxies. They need no new message, and an older node ignores such a forward.

A node now complains for any member's bundles that it has sent to the leader. The time before that does not count for another member, whose clients can fill their window with bundles behind gaps.
That also covers a member whose own node is down. And seven liars can no longer outlast one member's budget, since it can use all 31 honest ones.

## What failed

The test is a leader that drops one member's forwards, takes every other copy after 300 or 620 ms, and is followed by 13 more of its kind.

| Option | Result |
|---|---|
| One proxy, replaced every 2.5 s while bundles are nearly late | The second liar stayed. A proxy that was served just in time was dropped before its 5 s were over, and the next one was a liar or had to open its window |
| Up to three, one more each second while bundles are late | The second liar stayed in 5 of 6 runs, with waits of 0.9 to 1.5 s: the proxies saw 0.8 s, which is within a turnaround |
| **A proxy allows only the sustained turnaround, 360 ms less** | Each liar is out after 1 to 3 s |
| A member without budget complains in every report, as before | Thirty minutes of honest saturation caused 6 handovers with 4 members: such members were soon a majority. They now take turns, in one report of four, and the test's limit of 3 holds |

## Cost

- If all 14 liars win their lotteries, which has a probability of 1 in 10 million, this attack takes 11.6 and 11.8 s instead of 10.4 (seed 1). In six runs of an earlier build, 4 to 12 of them were out after 11 s. On a later build, the fourth liar still led after 15 s, with waits of 1.6 s; that was not traced. No entry waited over 7.6 s.
  Proxies get the escalated bundles into the log in time, so fewer of those leaders are deposed.
- By calculation, a second faulty leader is out within 5 s only if one of the first two proxies is honest, which has a probability of 90%. Each further proxy takes a second.
- The member's forwards take up to four times their bytes for a minute. Under overload it uses no proxy.
- A liar with a spent budget can cause a second handover while an honest leader needs over 500 ms for every bundle, without any sign of overload.

`ComplaintScenarioTest` has the cases. `HandoverTest` now checks the spacing of verdicts in ledger versions 3 and 4.
