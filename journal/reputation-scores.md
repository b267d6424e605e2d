# Scores that liars cannot steer

**Problem.** Leadership must avoid lagging and lying members, from inputs that f members and the leader can falsify,
reorder or omit, without elections flapping. The rules are in docs/reputation.md. The options below were compared by
counting and by scenario tests (`ScoreAttackTest`, `HandoverTest`, `ReputationPropertiesTest`), not on real clusters;
only the last section holds timings.

## When a verdict applies

The first idea was to judge a window two windows after it closed, so that liars who report first could not crowd out honest
reports. But a majority cannot be overturned by later reports, so waiting adds nothing. A verdict now applies at the
report that completes its majority, and late reports still count for two windows. A lagging leader is replaced after 3
windows instead of 5, which leaves room in the 15 s target. The state keeps two counters per member and window instead of
the reports. The cost: a leader can reorder verdicts among three windows, which moves a score by one reward per reordered
fresh verdict, and only for a member that really lagged.

## The size of a majority

"A majority of n" with no self-ratings fails at n=4: it takes all 3 peers, so one silent liar freezes every score. A
majority of the n-1 peers is the same 23 at n=45 and is 2 at n=4. For every n it is above f, reachable without the
liars, and excludes the opposite verdict. The price at n=4 is that one liar and one bad link make a verdict.

## When nodes report

With a free-running 2 s timer, 14 liars need only 17 honest reports per window, and 31 honest nodes supply 31 per 2 s:
windows, and with them suspensions, could pass 1.8 times too fast. Nodes therefore report 2 s after they see a window open.
They must also report on a window that closed meanwhile; otherwise 14 liars and the 17 fastest honest nodes close every
window, no rating reaches 23, and the scores freeze.

## Durations

Log time was the obvious clock for suspensions. It is a median of wall clocks, so a shared wrong time source would end
every suspension at once, and, because log time never decreases, freeze every later one. Counting windows has neither
problem. A window is somewhat longer than 2 s, so "10 minutes" is a lower bound.

## Runs of handovers

Taken literally, "a leader below the gate must hand over" loops in three ways:

| Loop | Fix | Term lengths in the test, in windows |
|---|---|---|
| Leading is what makes a node lag, so each successor fails the gate after 3 windows | The spacing covers gate handovers too, not only slow turnaround | 3, 30, 60, 120 |
| All eligible candidates fail, the ring falls back to an ineligible one, and its first block must end its term | A leader that is ineligible when elected gets 30 windows | 30 |
| A deposed leader is elected again and strikes itself in its own first block | The same grace period | 30 |

Exempting such a leader for its whole term was rejected: a lagging fallback leader would never be replaced. With slow
turnaround on every leader the terms last 3, 30, 60, 120, 240, 480, 480 windows. "Successors do no better" is read from the
timing alone (the next handover is due within two spacings), because reports carry no latency that liars could inflate.

A wrong guess: exempting the all-banned case from the ban rule was not enough. A test showed that the spaced rule still
forced handovers, since the leader was also ineligible. Neither rule applies now when nobody is eligible.

## A rollback renews the term

A node with a restored or empty disk counts as faulty until a new term is checkpointed, so its report made the leader hand over. Nobody can
check that claim. On real nodes and in the simulator, one liar's report moved the leadership, so 14 liars could do it 14 times a day and
stop at an accomplice. The safety argument needs a new term, not a new leader, so the ring now starts at the same leader after a `ROLLBACK` flag.

That gives a lying leader a way to restart its followers' timers and stay. The options were compared by reasoning; only the last was built:

| Option | Result |
|---|---|
| Ignore the claim | A wiped node would count as faulty for as long as a healthy leader stays |
| The flag needs an unused claim in the log, one per member and day | A lying leader's 13 accomplices supply claims, so it gets 14 restarts in a row. It needs state per member, and a spacing as well |
| The flag needs a term that is 15 windows old; the turnaround score and grace period carry over | One number in the state. Windows close only on honest reports in the log, and 30 s outlasts every timer, so an offence gets one restart |

A lying leader can now renew without any claim, every 30 s. That costs 230 ms of simulated wide-area time at n=45, less than the 1.2 s
for which it may stall anyway. The daily limit per member remains the honest leader's policy. Per-window counts of slow ratings do not carry over,
since ratings name their term; keeping them would need a range of terms, to save one or two windows once.

Keeping the leader had two side effects. An operator's or a shutdown's request that arrived during a `ROLLBACK` handover used to be satisfied by it, and now
has to survive into the next term. And `bench` counted terms as leader changes. `RollbackScenarioTest` has 14 false claims, and leaders that
censor or delay while they flag `ROLLBACK` whenever they can.

## Smaller decisions

- **Turnaround is a score, not a run of three slow windows.** A leader could break a run by omitting one window's reports.
- **Anchors rise by (epoch, height).** By height alone, one checkpoint forged with retired keys at height 2^60 would block
  a shard's anchors for ever.
- **Sequences outlive client keys.** Dropping a revoked client's rows would let its old bundles be replayed if a later
  configuration omitted the revocation. Only producers of registered clients count toward the limit.
- **A new admin key unregisters the member's clients.** Otherwise a certificate would work in the shards that had seen it
  and fail in the rest, and certificates issued with a stolen admin key would survive its rotation.

## The cost of the state hash

Every header commits to the whole state. One SHA-256 over its encoding costs the same however little a block changes.
The state is instead a list of sections with cached hashes, and each member's tables are stored as their own encoding,
so an update is one array copy. Microseconds per call at n=45 and 12 shards, median of three 0.3 s runs of a throwaway
loop, on one core of a shared AMD EPYC machine; bundles hold 7 entries whose leaf hashes are already computed:

| Producers per member | 1 | 64 | 1,024 (the limit) |
|---|---|---|---|
| State size in bytes | 5,282 | 141,362 | 2,214,962 |
| One SHA-256 of the state, without encoding it | 5 | 102 | 2,003 |
| `apply`, empty block | 1 | 1 | 1 |
| `apply`, one report, `TRUSTED` | 11 | 10 | 12 |
| `apply`, one bundle, `TRUSTED` | 10 | 14 | 63 |
| `apply`, a bundle from each member, `TRUSTED` | 119 | 242 | 2,366 |
| The same, `FULL` | 2,720 | 1,954 | 5,377 |

Sections gain nothing on the smallest state, or when every member appends in every block; they stop one member's many
producers from slowing every block. The 45 signature checks of `FULL` cost about 20 times the rest of a typical block. A
tree per member would cut the last column, and was not built because only all members at their limit reach it.

## A leader that most members cannot reach

`half-cut-leader.txt` had run only with 7 members, where the progress timeout replaced the leader in 1.6 s. With 45, its 14 followers relayed enough for checkpoints to continue.
The other 30 could not forward, and the 14 got each escalated bundle included, so they had no cause to suspect. Members waited 15.9 s, and no verdict came in that time. In the simulator the
previous release kept such a leader for over 16 s in 6 of 6 seeds.

The leader now counts this as a degraded link: its blocks commit while over `f + 1 + f / 4` peers are silent. Fourteen liars and one lossy link stay below that. It is replaced after 8.1 to 8.8 s with 14 followers
and 5.5 s with 22 in the simulator, and after 9.7 s on real nodes (3.2 s in a second run, without a handover). Refusing to propose without a quorum would be faster, but then liars and one lossy link could depose any leader.

With 15 to 18 members cut off from the leader the rule does not apply, and it waits for the spacing between handovers. Neither case was measured.
