# A bare quorum with a slow node

The timeouts below have been replaced; see [pacemaker.md](pacemaker.md).

## Problem

When 14 members of the full cluster lost power, one shard paused for 10.3 s and went through 17 terms ([full-cluster.md](full-cluster.md#the-fourth-run)). Its quorum needed
a node on a machine that had lost half of its processor time. The guess was that the shortened deadlines for stalling liars were too short.

## Reproduction

Simulator, 45 members, wide-area network. Members crash, among them the leader in every second seed, and then some of the rest are slow for 15 s. A *late sender*
sends everything 800 ms late. A *starved* node is paused for random times and runs for 20 ms in between. Each cell has the most terms and the longest wait for a receipt,
over 8 seeds in the first three columns and 6 in the last.

| Down, slow | Before | No stalled run once `f` others have failed | And longer timeouts for a bare quorum | With all rules below |
|---|---|---|---|---|
| 14, one late sender | 16, 15.5 s | 16, 15.6 s | 1, 4.0 s | 1, 4.0 s |
| 12, three late senders | 16, 15.1 s | 16, 15.3 s | 16, 15.3 s | 5, 5.7 s |
| 14, one starved for up to 0.3 s | 1, 3.7 s | 1, 3.7 s | 1, 3.7 s | 1, 2.4 s |
| 14, one starved for up to 1.5 s | 1, 16.6 s | 1, 16.6 s | 1, 16.6 s | 1, 5.1 s |
| 12, three starved for up to 0.8 s | 1, 9.6 s | 1, 9.6 s | 1, 9.6 s | 1, 2.9 s |

**The guess was wrong.** Without the short deadlines the shard lost as many terms: the ordinary 500 and 700 ms are also too short for such a quorum, and they doubled only
after 15 terms. The stretch could not help, because it is sampled at checkpoints. The starved node showed a second cause, which needs no extra term at all.

## Decision

- **Absent members count as failed candidates.** The doubling after `f + 1` terms rests on the fact that one of those candidates was honest. The same holds at once if `f`
  other members are silent or far behind: the candidate is then honest, or there is no honest quorum. A bare quorum gets four times the timeouts. If absent members and the
  candidates of a stalled run number `f` together, the run ends and the timeouts double.
- **Liars cannot feign it**, which had been the objection. The candidate itself is not counted, so 14 liars reach only 13. After honest candidates have failed, they could
  reach 14 by hiding until their turn: ten terms then took 10.0 s instead of under 5. So a candidate that was absent during the run keeps the short deadlines. A review
  broke that too: each liar hid from all followers but one, whose doubled timeouts held up every term, for 18.4 s in all against 7.5 s before. A candidate that over `f`
  members suspect therefore counts as having been absent, which gives 8.2 s; the difference is the last liar's doubled term.
- **A starved node's health clock counts at most 100 ms per tick**, so it took many times longer to notice a crash, and 30 suspicions waited for it. A node that has not
  heard its leader for 1.2 s of real time now suspects as soon as a majority does. Liars are no majority, and the node has its own evidence.

`TimeoutScenarioTest` has the cases, and each fails without its rule. On 45 real processes, `slow-bare-quorum.txt` gave no receipt within 10 s and 8 terms before, and a
receipt after 7.6 s and 2 terms afterwards, with different rings. Two later runs took 7.0 s and over 10 s. In the latter, one term elected nobody and lasted 3 s; the logs do not show why. Skipping a crashed candidate still costs one round trip of the slow node.

The cost, in the simulator: an election that a bare quorum wastes takes 1.4 s longer, and a liar that leads while an honest member still catches up can hold one term for 4.8 s.

## Rejected on paper

| Option | Why not |
|---|---|
| Start a term's timers when `q` members are known to have entered it, as PBFT does | With exactly `q` honest members, each node needs all 30 announcements. At 2% loss some node always waits for a retransmission, in each of 14 liars' terms |
| Add the time from a node's own suspicion to the term's end | Liars choose when each node times out, so the deadline would grow in each of their terms. A late sender also runs ahead of the others, and they see no wait |
| Let the health clock count repeated late ticks in full | Nodes on busy hosts would then suspect a leader whose messages wait in their own sockets |
| Stretch by the median round trip to the peers | It would also cover 15 slow nodes with none absent, but needs a new probe message. That case took at most one term and 5.0 s without it |
