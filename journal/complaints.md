# Complaints replace streams of escalations

Figures are from the simulator on the wide-area profile, one seed each unless stated. They were taken while the vote rounds and the block rate also changed, so small differences mean nothing.

## Problem

A follower cannot measure the leader's capacity, so it cannot tell throttling from overload. [Coded streams](coded-escalations.md) tried to make the leader prove itself. They saturated the shard, which
excused the leader, which needed `ThrottleDetector`, which deposed honest leaders. Seven timers judged a leader that was committing blocks, and a liar on a saturated shard could still stay for good.

## Options

| Option | Result |
|---|---|
| Rotate every 10 s while anyone complains | Not built again. It is the churn that overload must not cause |
| The complainant becomes the leader | Not built. One complaint always helps an honest member, but every liar gets the leadership at will |
| A complaint without budget counts once the term is 10 minutes old | Not built. It bounds every wait, but one liar then causes six handovers an hour. An honest member without budget under a lying leader looks exactly like a liar without budget under an honest one, so no rule gives both |
| **Four complaints per member, and one an hour. Under overload, others support a member after 9 minutes** | Kept. The support needs no new rule: it is their own complaint, or the old majority verdict |
| A control record for complaints | Not built. A report that leaves early is as fast, and needs no new signature or encoding |

## Comparison

| Case | Streams | Complaints |
|---|---|---|
| 45 members; the leader drops one member's forwards and takes escalations after 620 ms: an honest leader after | 4.1 s | 2.2 s |
| It takes them after 300 ms, with rare blocks | 5.0 s | 2.5 s |
| 16 members; it takes them at once or after 400 ms | Stays; waits of up to 1.0 and 1.4 s | Out after 2.0 s; waits of 1.6 and 2.0 s |
| 16 members at a third of their links, `THROTTLE` | 3.2 and 3.4 s | 2.2 to 2.3 s |
| A saturated shard of 7; the leader drops one member's forwards | No bound | 8.7 minutes, with or without that member's budget |
| 30 minutes of honest saturation, 4 members | Not run | No election, at most 3 handovers |
| 14 liars that win every lottery, five strategies: an honest leader after | 6.8, 6.8, 8.1, 8.3, 10.4 s | 7.2, 6.9, 8.2, 7.9, 10.4 s |
| 14 liars use every complaint, and resign when they win | No term ends | 145 handovers in about 2 minutes, of which over half were the resignations; p99 253 ms, slowest 357 ms, no strike. They won 13 lotteries |
| 45 processes at 5,000/s on one busy machine; the leader throttles and delays: slowest append, one run each | 4.5 s | 3.5 s |
| `sweep --sample 60 --members 4,4,5,7,7,10,16 --no-recovery`: cases passed; with an election; with a needless handover. Other changes lie between the two builds | 51; 1; 0 | 46; 0; 3. Those three have none since the last fixes, but the sample was not run again. Five others newly miss `light-p99`, which was not traced |
| Only the leader's link of 7 narrows: elections in 16 runs | 1 | 0 |
| Schedules with 7 processes on four fully busy cores, so both designs see an overload: `throttling-leader` | Fails: still leads after 10 s | Fails twice, likewise |
| `narrow-leader-link` | Fails: still leads after 15 s | A handover after 7.4 s, with a wait of 10.9 s; an election after 6.5 s |

**What is lost.** Liars end terms, and get turns. `k` liars win about `k² / (45 - k)` terms an hour, which from `k = 7` exceeds one member's refill. That member then has only escalations, one bundle every few
seconds, for up to an hour. Streams served it within a second, unless the leader loaded the shard to 30%, which it could always do with entries of its own, and then for good. So the worst case is now
bounded, while a lazy liar can do more than before. The same holds before ledger version 4 is active, and for a member whose node is down: a liar's clients could make bundles late at any node, and so spend its budget.

## What each remaining rule is needed for

Each was absent in some build.

| Rule | Without it |
|---|---|
| An escalation's timer stops while its member has its share under overload | Wrong guess: that one deadline needs no excuse. A deadline that grew with the member's logged bytes ended a term in 7 of 12 runs on slow processors; this rule alone gives 10 of 24, and the earlier design 8 of 24 |
| `Load.leaderQueueMillis` | Those 10 of 24. With its hold on escalations 4, and with the longer commit timeout too 2. At 67 times slower processors, 3 of 24 then, and 0 of 32 in the final build |
| A second, longer timeout for bundles that are nearly late | A leader that sends everything 750 ms late stayed for 54 s or more, in 3 of 3 seeds |
| Strict timeouts cover new escalations too | 14 leaders that resign after 700 ms: 9.5 to 9.6 s instead of 7.9 to 8.8 |
| After a failed term an escalation has one timeout | A second liar serves the inherited ones just in time: entries are late for 10.2 s instead of 9.7 |
| A term lasts until a window closes | Argued: 56 complaints in a row would halve the throughput for about 9 s. It costs a second liar up to 2 s |
| No complaint without recent checkpoints | A follower that heard nothing ended a healthy term (`VotingTrapTest`) |
| No complaint in a term's first 2 s | The successor of a crashed leader was replaced while it drained the backlog |
| A throughput of twice its recent peak counts as overload | Bursts on paths of 300 ms cause a handover. Twice the previous 2 s, tried first, also excused liars that pause: 10.7 s for 14 in a row |
| An escalation is one bundle while a complaint is available | Six escalations of 300 KB filled a narrow leader's link, and it was deposed before the complaints came |
| `ImpairmentHistory` | A slow leader on saturated processors stays through the spacing (`HandoverPolicyTest`) |

The leader's own test for a narrow link, with its probe blocks, was deleted: complaints replace such a leader, and the test also fired when all links were narrow.
[rule-removal.md](rule-removal.md) has the rules of `congestion`, `progress` and `Pacemaker`. The wait for late votes, the wait for a member's other producers and the limit of four futile handovers were not removed one by one.

These changes leave `consensus` about 940 lines shorter, so **the goal of 1,400 is missed.** The estimate left out the policy that holds complaints back, the load record, and that fair shares stay.

## Left to do

1. Run the fault schedules, those with 45 members too, on an idle machine.
2. Keep a member that has complained out of the lotteries for an hour. The liars' best rate would fall from 6.3 terms an hour to about 1.6.
3. Let a node complain for another member's clients, once a liar's client cannot make its own bundles late there.
4. The false `CENSORSHIP` election of [a run on 45 machines](where-the-time-goes.md) was not reproduced: a busy home node 15 s behind, by its disk or its network, ends no term in either design. A leader short of processors did cause such elections.
5. Trace a [failover](failover-hops.md) on real machines.
