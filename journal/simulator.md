# A deterministic simulator, and what it found

## Problem

The consensus code was new, and its worst bugs need several rare events in one order. Real processes give a few such orders a minute and none twice.

## Decisions

- **Checkers on votes, not only on logs.** A fork needs a broken rule and then bad luck. With a planted quorum of 3 of 6, the agreement checker needed 31 seeds;
  the rule checker saw a falling lock in the first. It also flags any warning about an honest member, which found bug 4.
- **Bugs are planted in class files**, with the JDK's class-file API and a private class loader. The release has no switch. The cost is that renaming one of 13 methods breaks a test.
- **Liars wrap the real replica.** An equivocator needs no second ledger: it re-signs the same payloads under headers that differ in a field that the leader may choose.
  Its accomplices echo each honest node's own votes back to it, which is the strongest help for both forks.
- **A random subset of faults per seed.** At first liars seldom led: ignored evidence took 1,763 seeds to notice. Honest leaders now hand over until a liar leads.
- **A timing wheel, shared message objects and checksum signatures.** A seed has about 8,500 events and costs about 40 ms of CPU on a shared EPYC machine at load 80.
  The profile is flat: SHA-256 8%, the memory checker 4% (it now runs only from 10 s on), nothing else above 2%, and about 80% inside the production code.
  Replacing that code would have defeated the purpose, so a million seeds need about 11 core-hours.

## Bugs

`RegressionTest` has a case for each of bugs 1 to 8 and 10 to 12, and `StabilityScenarioTest` covers bug 9. None lost or reordered an entry.

| | Found by | Bug | Fix |
|---|---|---|---|
| 1 | P6, 1 seed in 10,000 | Evidence in a pending ancestor did not stop votes, so a banned member got one term-start block checkpointed | No prepare vote for a block whose own summary bans its leader |
| 2 | P8, 3 in 115,000 | A former leader with abandoned blocks above its peers' snapshot ignored that snapshot for ever. With history pruned and a bare quorum, the shard stopped | Only blocks that the snapshot does not supersede count |
| 3 | P8, 1 in 90,000 | Timeouts doubled up to 16 s. After a long bad period, a term that could elect nobody outlasted P8 | At most three doublings |
| 4 | Honest bans, 1 in 115,000 | A vote on the child of an abandoned block looked like a lost write after a restart | Compare with all stored blocks |
| 5 | P8, 1 in 12,000 | A snapshot was requested only after `f + 1` peers lacked the history, but only one peer was ahead | Also when every peer that is ahead lacks it |
| 6 | A scenario | A bare quorum at 2% loss was slow | [vote-requests.md](vote-requests.md) |
| 7 | Reading the code | One liar could stretch the timeouts of 13 accomplices | [stalling-liars.md](stalling-liars.md) |
| 8 | Stable leader, 1 in 49,000 | After a peer refused a block, the fetcher waited out a timeout that had grown to 2 s, and often asked that peer again | Ask another peer at once |
| 9 | The overload scenario | A window of one second's throughput on saturated 250 Mbit/s links deposed the leader in 1 of 6 seeds, at 12 to 19 MB/s | Halve it while blocks take over 400 ms: 0 of 12, 16 to 20 MB/s |
| 10 | The tightened stable-leader checker, 1 in 12,000 | A delayed status from a leader's earlier boot looked like a restart, and deposed it. The real transport closes that boot's connection first | A return to the previous boot id is no restart |
| 11 | The same checker, 3 in 306,000 | The leader's prepare vote overtook its election, so it announced no block, and its repeats were dropped as duplicates. With that proposal lost and no child, a healthy leader was deposed | A repeated vote of the leader announces its block too |
| 12 | P2's final check, 1 in 306,000 | Since the fix of bug 8 a refusing peer is not asked again, but catch-up forgot the refusals when the root moved. A node stayed behind a pruned block and requested no snapshot | Refusals of the block above the root count |

For bug 9, always halving the window gave 0 of 6 and 19 to 21 MB/s, but would undo a change made for processor-bound shards. Halving the home nodes' window gave
0 of 6 and 16 to 20, fetching large blocks later 0 of 6 and 16 to 19, and a lower code rate 1 of 6 and 12 to 16.

A scenario also showed that a false claim of a rolled-back disk made a healthy leader hand over; [reputation-scores.md](reputation-scores.md#a-rollback-renews-the-term) has the fix.

## False alarms

Most early failures were the checkers' own, and each was narrowed only to what the protocol promises.

- A disk that became fast again still finished its queued slow writes, while the checker counted it as healthy.
- A repeated term vote carries the lock of its first sending, which looked like a falling lock.
- A healthy leader can lose its term to suspicions from an earlier real stall, which a liar or a late message completes: a complete set is valid for ever.
  The checker now exempts a term in which the unhealthy members plus the earlier suspecters make a quorum, and a leader that has restarted.
- A one-shot relay of evidence between shards lost it. The simulator now runs the production relay, which repeats.

### Review of the two narrowed checkers

A model that had not written the simulator compared both with their promises.

**`VOTE_RULES` is as strict as its promise.** It skips only a term vote that equals the member's previous one in every field. That vote was checked when first sent,
and a later vote in a lower term is still caught. One unrelated gap is closed: a term vote in a lower epoch passed if its term was higher. A member whose disk was
replaced stays exempt for the rest of the run, except for its checkpoint votes, although the protocol trusts it again after a new term.

**`STABLE_LEADER` was looser than its promise.** The exemptions for a restarted leader and for earlier suspicions follow from the protocol, but three things did not:

| Gap | Now |
|---|---|
| It added up earlier suspicions across scoring windows, but only those that name one window combine | It counts per window |
| Every new term had 2 s without a check, so a leader could be deposed in that time on a healthy shard | Only a fault starts the 2 s. This found bug 10 in the first 12,000 seeds |
| Any handover flag excused a new leader, which hid the false claims of a rolled-back disk | After `ROLLBACK` an eligible leader must succeed itself |

The first tightening raised 9 false alarms in 98,317 seeds: it dropped suspicions of a term's election while the previous leader still counted as established.
They count as early now, and terms compare by epoch first. The first regression test for bug 11 passed without the fix, since a term with no block in the log gives no strike.

It still does not judge a term before its first checkpoint, or a `VERDICT` or `DEGRADED` handover within 20 s of a fault or a new leader.

A second review found that correction sound: it excuses a lost term only if suspicions from before the leader was established could complete a quorum. The checker went on to catch honest leaders
that the [shortened deadlines](stalling-liars.md#one-deadline-per-term) deposed. The P8 checker was too weak: one producer's receipts covered all, and each liar added 3 s. It now checks each producer, and adds 2 s.

## Suspicions that were tested

| Suspicion | Result |
|---|---|
| An inclusion timer expires although a block holds the bundle | True: with slow commit votes and one liar, an honest leader lost its term. The timer now ends at `2f + 1` prepare votes |
| Liars fill the leader's bundle pool | Harmless alone. When a liar's client also sent bundles behind a gap through an honest node, that node's member got 187 of about 500 receipts, at a p50 of 1,043 ms instead of 116 (`FullPoolScenarioTest`) |
| Liars' floods and false suspicions have no effect | Often true: a liar took the term and height from its own last status, which a busy replica never sends. It now follows its votes |
| Larger shards reach other states | 8,467 seeds with 13 members found two bugs. One was in a liar. In the other, honest nodes stored two conflicting whole blocks and the term ended before they voted, so no proof arose. Nodes now broadcast such headers |

## Seven liveness failures on `31af74a`

Each seed replays on that commit. The fixes were checked by applying them to that commit, in the order of the table.

| Seeds | Property | Cause | State |
|---|---|---|---|
| 50017894, 53526751, 56421536, 57112156, 58530587 | P8 | The only reachable peers that were ahead, at most `f`, had pruned their history and were in a later epoch. Their checkpoints could not raise the head, so no snapshot was requested, and `RangeRequest` and `HistoryMissing` alternated for ever | Fixed by `5462ce6` |
| 62216570 | P8 | A node refused the snapshot that carried the only checkpoint it needed | Fixed |
| 59827202 | `STABLE_LEADER` | A checkpoint of an earlier term halved a running timeout | Fixed in `b911f4f` |

**Seed 62216570.** A resumed node learned of checkpoint 1914 while its root was over 256 blocks lower, so the signatures were not attached to a block. It then fetched
every block for an election, and stored the new term's blocks on top. Its root stayed at 1745. With the seed's snapshot lag of 10 blocks it asked only for snapshots,
and refused each because it held later blocks. A node that far behind its head assembles no prepare certificate, so the shard, with exactly `q` members, stalled.
Now the snapshot of a stored block supplies that block's checkpoint even if later blocks are stored; nothing is installed, so they stay reachable.
The seed resumes 2.1 s after the last fault. `SnapshotScenarioTest` has the case, and fails without the fix.

**Seed 59827202.** A follower that the quorum needed took 1.3 s of term 10 to fetch old blocks, because it chose the liar as its source four times in a row
for one of them. Three terms had failed since the newest checkpoint, so the timeout for the first block was doubled to 1.4 s. When the follower voted, a block of term 8 was
checkpointed 1 ms before the first block of term 10. In between, `LeaderMonitor` counted only one failed term, the timeout fell to 0.7 s, and the three honest nodes suspected.
The cost is one needless election, 0.6 s here. Keeping the doubling for the whole term would give a node that enters it with a stale head up to 8 times the timeout.
Restarting the timer at each checkpoint would let a liar extend its term with withheld checkpoints. `TimeoutScenarioTest` has the case, and [hedged pulls](hedged-pulls.md) remove the slow fetch.

## Campaigns

Each row has its own seeds. The faults and checkers grew between rows.

| Commit | Seeds | With 45 members | Failures |
|---|---|---|---|
| `6d9126d`, before its rebase | 84,981 | 32 | 5 false alarms |
| `0d79416` | 115,533 | 54 | Bug 2 three times, bug 4, 1 false alarm |
| `5e3202f` | 89,647 | 54 | Bug 3 |
| `8611f49` | 49,243 | 290 | Bugs 5 and 8 |
| `8df7244` | 67,607 | 410 | None |
| `b3b8322` | 55,684 | 305 | None |
| `7e70a59` | 98,317 | 56 | Bug 11, 9 false alarms |
| `d50b25f` | 208,105 | 86 | Bug 12, and 2 that pass with the fix of bug 11 |
| `43cf0c8` | 175,909 | 91 | Seed 22136794, fixed in [overload-control.md](overload-control.md#a-lost-backlog) |
| `31af74a` | 2,950,011 | 1,480 | 15 seeds, below |
| `2247713` | 494,888 | Not counted | None |
| `a322b08` | 1,078,302 | Not counted | Needless elections in 109017716, 109816873 and 110035679, and 70,676 objects in 115421301. All are [fixed](hedged-pulls.md) |
| `e3c13fc` | 1,040,000 | 545 | None |
| `b9d5b6e` | 1,000,000 | 497 | Open: P8 in 702085696, and a verdict against a healthy leader in 702078267 |

Both open seeds also fail with the consensus code of `e3c13fc`, so its clean million was partly luck. Neither is diagnosed. In 702085696 the liar leads, entries have up to 255 KiB, and
checkpoints continue at about ten blocks a second, so the new entries probably wait behind their producers' backlog.

One of the 45 processes of the campaign on `a322b08` ran out of its 2 GB heap at seed 109603734, which has 40 s of 256 KiB entries in two shards, about 1.5 GB of log on its simulated disks, and passes with a larger heap; its seeds are not counted.

The campaign on `31af74a` ran for four minutes on 360 cores. Earlier ones that were stopped are counted from their last progress line, which includes up to 12 running
seeds. No seed violated P1 to P5 or P7. It had a failure per 200,000 seeds, so rarer ones probably remain.

| Seeds of `31af74a` | Failure | Cause | State |
|---|---|---|---|
| 57122361, 61705847, 62319596 | P6 | The term ended before any follower voted, so nobody compared the conflicting headers | Fixed in `6c64c3e`; the seeds pass with it |
| 58316370, 59504280, 61808095 | An exception | A liar's own code used the leader number of a header that it had mutated (two seeds traced) | Fixed in the liar |
| 62425875 | Memory | A node held the blocks above its root, but none with a checkpoint. Refusals of the next, pruned one were forgotten, so it never asked for a snapshot | Fixed in `609baee`; `RegressionTest` has the case, and fails without the fix |
| 62530209 | Memory | A wiped node held 674 blocks of tiny entries while catching up, 71,026 objects against the checker's 70,000. The lookahead was bounded in blocks and bytes, not in entries | [Fixed](hedged-pulls.md#the-lookahead) |
| Six seeds, and 59827202 | P8, and a deposed leader | See the next section | Fixed |

## Stability at full size

`-Dsimulator.full=true` runs `StabilityScenarioTest` at full size, in about 15 minutes. These results are from commit `8611f49`:

| Case | Result |
|---|---|
| 30 minutes with a burst of 10 to 30% loss every 7 s, and 1 to 5 followers paused for up to 3 s every 3 s | No election; 40,516 receipts, p50 150 ms, p99 1.7 s |
| 125 MB/s offered to 45 members for 25 s | No election; about 79 MB/s saved |
| 12 shards of 45 anchor each other, lose all leaders and rotate all keys | Every checker passes |

With the consensus code of `587f5cd4`, all cases passed again, in 25 minutes on two threads: 40,407 receipts with a p50 of 146 ms and a p99 of 1.3 s, and 84 MB/s.

## A restored disk that was never used

Of 20,000 seeds from 1010000000, at 4ee583d5, seed 1010016167 missed P8. One node of four got a backup from before its first vote, and another was cut off. Since ledger version 4 such a disk
[counts as lost](copied-data-directories.md), so the node rightly waited for three intact peers. The checker still counted it as intact, and now applies the same rule as to a wiped disk.
