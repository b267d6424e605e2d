# Fourteen stalling liars in a row

The timeouts below have been replaced; see [pacemaker.md](pacemaker.md) and [fourteen-stalling-leaders-miss-p8.md](fourteen-stalling-leaders-miss-p8.md).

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

## One deadline per term

With the rules above, liars used up each stage's timeout in turn. A new liar that also proposes a second block, with the waiting reports, was worse still.
Simulator, seconds from the first lie of a sitting leader to an honest member's receipt, 3 or 4 seeds. Each column adds to the one before; the last also has the merged round of votes.

| Liars | Before | One deadline | Low estimate of a hop | 5 hops, paced offers |
|---|---|---|---|---|
| Stall before the election | 5.8 to 5.9 | 5.0 to 5.1 | | 5.0 to 5.6 |
| After a late election | 10.2 to 10.3 | 6.7 to 7.3 | | 6.6 |
| After a late first block | 12.7 to 13.1 | 7.4 to 9.8 | 7.4 | 6.7 to 7.3 |
| The same, withholding from half of the members | 17.9 to 22.5 | 8.3 to 9.6 | | 6.7 to 8.3 |
| After two blocks | 17.4 to 20.7 | 7.4 to 12.8, over five delays | 7.4 to 7.5, not retuned | 9.1 to 10.7, over four delays |
| Censor one member | 14.1 to 14.7 | 10.5 to 11.5 | | 10.3 to 11.1 |
| Inflate, then stall | 17.9 to 18.5 | 14.9 to 16.2 | 10.6 to 11.6 | 10.1 to 10.8 |

- **One deadline** runs from entering the term to the prepare votes for its second block. It leaves out the later rounds, in which the leader has no part. A long-standing leader
  that times out while it is still heard counts as the first stalled term. Home nodes escalate during the run, which is what ends the term of a liar that sends two blocks.
- **The low estimate** falls by half of a sample's difference and rises by a twentieth. The mean included the lost votes of a bare quorum, which liars can arrange.
- **Paced offers.** On real nodes 31 peers offered 31 escalations to each new leader at once, and the switch dropped 353,227 packets. With one offer per tick it dropped none.

Short deadlines must not depose honest leaders. The test is 4 liars in a row and 10 more that fall silent, at 2% loss:

| | Honest successors deposed |
|---|---|
| One deadline | 4 of 24 |
| Low estimate | 10 of 24 |
| `2f + 1` prepare votes suffice, instead of `q` | 7 of 16. The guess that lost votes were the cause was wrong |
| Blocks that overtake their election are kept; 11 of 31 nodes had fetched the first block again | 1 of 24 |
| 5 hops instead of 7 | 2 of 16 |
| The second block is coded for a bare quorum; it had needed chunks from the silent liars | 0 of 48 |

On real nodes, the honest leader after 5 liars kept its term, in one run.

Rejected on paper: a random order of candidates. A seed from the log can be ground by a lying leader, a fixed one lets the adversary pick its 14, and a common coin needs
threshold signatures. Overlapping candidates does not help either: a node has one term vote, and a liar passes any test before it stalls.

## Real nodes

45 processes on `wan`; the shard's pause, then the longest wait of an honest member, in seconds. Other jobs ran on the machine, except in the first row.

| Version | Load average | Before the election | After it | After the first block | After two blocks |
|---|---|---|---|---|---|
| 0.1.0 | 25 to 38 | 7.0, 7.7 | | 14.9, 16.5 | |
| One deadline | 75 to 120, without priority | | | 20.5, 22.3 | 21.4, 47.7 |
| Low estimate | 77 to 90 | 8.6, 9.9 | 9.8, 11.4 | 9.9, 12.7 | 5.3, 20.6 |
| 5 hops, paced offers, clients stay 10 s | 84 to 94 | | 12.8, 14.1 | 9.3, 10.2 | 7.5, 13.3 |
| Clients stay 8.5 s | about 60 | | | 10.5, 12.3 | |
| The same after 20 s of warm-up | 66 to 126 | | 9.4, 9.9 | 9.2, 10.4 | 3.7, 12.7 |

The load differs too much between rows to rank small changes. Two more runs are left out: a stale build made the liars crash.

**The append that timed out 30 s after the faults** came back in the second row, as 25 s. The shard was not stuck: it saved 200 to 3,700 entries a second under its honest leader. A client's
timed-out entries stay in its sequence, so the busiest member's new append waited behind 30 s of them, at an equal share per member and with all clients changing nodes. With the shorter stalls, and the
changes to resending and to client failover, that append took 0.2 to 3.6 s in all later runs.

## After the congestion fixes

The first runs with consensus threads at nice -10 (`7250b0a`, [busy-hosts.md](busy-hosts.md)) were much worse. Builds ran on the machine during the last two.

| Liars stall | Pause, longest wait | The first terms | The later terms |
|---|---|---|---|
| After the election | 11.3, 12.2 s | 2.6 and 1.4 s | 0.65 s |
| After the first block | 18.7, 21.2 s | 6.3 and 4.7 s | 0.5 to 0.8 s |
| After two blocks | 17.7, 39.2 s, and 8,278 appends timed out | 7.5, 4.9, 3.2 and 2.3 s | 1.0 s |

The nodes starved the user-space switch, which delivered packets 68 to 77 ms late at p99, on links of 10 to 35 ms. With its threads at nice -20 that fell to 3 to 11 ms, and
the waits to those [below](#the-result-in-release-020). No schedule or limit changed. The bad runs still show a real limit: slow votes before the first lie
stretch two terms in full, because the stretch only fades from the third.

A review of the same fixes found four regressions in escalation, each reproduced in the simulator and absent from `0da681c` (`EscalationScenarioTest`). Three let liars depose an
honest leader, because a follower sent only a notice and then complained about a bundle that the leader never got. In the fourth, one bundle per escalation let a censor hold a
member for 15.3 s instead of 4.4 s. Notices were removed, and that wait is now 5.4 s. The later offers that replace them count the stretch twice: one censor that also inflates
timeouts held a member for 8.2 and 8.3 s, against 6.5 and 7.5 s without the first stretch.

## A changed test hid a stronger liar

Once leaders queued escalations at once, `STALL_AFTER_SECOND_BLOCK` began to save them, and its test took 14 s against a limit of 13 s. The liar was changed to drop them
([busy-hosts.md](busy-hosts.md#notices-were-a-mistake)). A model that had not written that change checked it. **Verdict: the changed test was not as strict.** It still tested
what its name says, but the liar that it discarded was a second attack, and the stronger one on a member's wait.

Simulator, 45 members, seconds from the handover to the first liar. The first two rows have the test's 2 producers and seeds 1 to 8; the others have 45 producers and seeds 1 to 4.

| | `5d57852`: drops escalations | `5d57852`: saves them | With the deadline: drops them | With the deadline: saves them |
|---|---|---|---|---|
| To an honest leader | 10.6 to 11.0 | 13.7 to 17.4; once 10.9 | 10.0 to 10.4 | 10.3 to 12.5 |
| The slowest entry's receipt | 10.2 to 10.7 | 13.1 to 16.5; once 10.8 | 9.7 to 10.2 | 9.7 to 11.6 |
| The shard's longest pause | 10.7 to 10.8 | 6.6 to 9.9 | 10.2 to 10.3 | 4.0 to 7.2 |
| A member's longest time without a receipt | 10.9 to 11.0 | 12.6 to 14.7 | 10.3 to 10.5 | 8.3 to 12.2 |

A saved escalation ends its inclusion timers, so the next liars kept their terms for the full progress timeout: 1.45 s each instead of 0.55 s. The system could be fixed
instead of the test. In a stalled run, each later checkpoint now has a deadline too. With a first version, which lacked the stretch, 0 of 36 honest successors of 4 liars were
deposed, as without it. The simulator cannot show its effect on busy hosts.

The original liar is back as `STALL_AFTER_ESCALATED_BUNDLES`, under the original 13 s, and its test fails on `5d57852`. The test has 45 producers, because with 2 the
seed no longer has an escalation arrive in time. **Both liars still exceed the 10 s for a member**, and 13 s is only a guard against regressions.

The same check covered every other change to `testkit` and `checker` from `0da681c` to `5d57852`. No other limit, seed or step of a schedule was loosened. Two changes make runs easier to pass, and both
remove an error of the tools: the switch's priority, above, and the rule for P6, which [promise-check.md](promise-check.md#second-reading-of-these-repairs) reviews.

## The second term

On real nodes the second liar's term was the longest, 1.8 s: its first block earned it the full progress timeout. After one stalled term, the term-start timeout now covers the second block too.
In the simulator, liars that stall after their first block took 6.2 to 6.4 s instead of 6.9 to 7.1, and the other kinds were unchanged. On real nodes the longest wait was 9.6 s instead of 10.1, one run each.
A review found no honest successor deposed by it in 96 trials. Starting the whole stalled run after one term was rejected on paper: on busy hosts one timeout would then cost up to `f` terms.

Liars that save escalated bundles held a member for 15.6 s on real nodes, against 12.5 s at most in the simulator.

## What remains

12.5 s is the worst that these liars reached in the simulator; it is not a proven bound. Their delays were not tuned to the deadline for later checkpoints. Liars that save entries in
more than one block, or hand over late instead of stalling, were not measured.
On an overloaded machine the first two terms alone take 3 to 5 s, because their timeouts are stretched.

## The result in release 0.2.0

The `stalling-*` schedules with `--wan` are at the limit of P8, and **two of the five miss it**. No other promise was violated, and every append was saved.
The lies begin about 5 s after the load, on cold JVMs. One run each, on commit `e3c13fc`:

| Liars stall | The shard's pause, s | The longest wait of an honest member, s | Within P8 |
|---|---|---|---|
| `before-election` | 6.6 | 7.1 | Yes |
| `after-election` | 8.7 | 9.4 | Yes |
| `after-term-start` | 8.9 | 9.6 | Yes |
| `after-second-block` | 2.4: the liars save their own entries | 13.0 | **No** |
| `after-escalated-bundles` | 5.1 | 15.6 | **No** |

Runs differ by about a second, so the second and third can miss it too. A liar's term takes about 0.45 s, or 0.65 s if it proposes two blocks.
The first two terms have the ordinary timeouts and take 2 to 5 s together. The later deadlines follow the measured round of votes.
