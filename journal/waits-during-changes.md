# What appends wait for during an upgrade or a change of the members

## Problem

The goals are no wait over 1 s during a rolling upgrade, and none over 3 s while members join and leave. [Earlier runs](changes-under-load.md) with two shards waited 3.3 and 11 s, and those of 94 nodes gave no verdict.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The workload kills its own gateway and `append` commands at random, and their waits counted | In a run with them, whole batches of 100 lines waited 10 to 20 s, while most other appends took under 1.3 s | `--max-wait-ms` needs `--front-ends 0`. I had blamed only the plan's pace |
| Two members of four had failing scores, but the gate excludes only `f` | The exclusion moved to the leader for two blocks, which forced a handover. The next candidate had restarted 3 s before, and was passed over after 0.83 s. All members' appends waited up to 1,254 ms | The manual says to wait for a score of 90, and the plan has `await-scores` |
| Starved processors | One member's appends stalled in both shards at once, in one case just after a gap in its load generator's own sends | None |
| Every node rebuilt its whole coded log at the end | About 1.5 s a range even with five members, and a node asks each peer for a full copy first | `--checked-logs`, and ranges of 15 s for 45 members |

For the gate, I rejected on paper a rule that keeps a leader with a failing score while its score rises. It would change the ledger in three verifiers, for a case that needs over `f` restarts within 30 s.
The run's leader and one of the three nodes that had to suspect the candidate were also of the previous release, which no new rule reaches.

## Runs

Each ran once, with two shards and the `wan` profile, on one 32-core machine. In the busy runs, other work left no core idle.

| Plan | Machine | Entries a second | Result |
|---|---|---|---|
| `rolling-upgrade` without `await-scores`, with front ends, on 3 cores | Load average 290 | 400 | Nodes took up to 44 s to start. Waits of 61 s and P8 violated; the other promises held |
| The same on 30 cores, without front ends | Busy | 400 | Longest wait 1,569 ms, after the start, and 1,237 ms from the first stop on. No append failed |
| The same | Busy at first | 400 | 1,458 ms for one member in both shards, and the handover above. No append failed |
| `growth`, coded | Load average 220 | 200 | Waits of 15 s, 276 failed appends and P8 violated; the other promises held |
| `forty-five-members-change` | Load average 570 | 50 | Stopped after 4 minutes, in which most appends had failed |
| `rolling-upgrade` with `await-scores` | 8 cores of its own | 400 | Every promise held; longest wait 646 ms |
| `growth`, 4 to 16 to 7, coded | 22 cores of its own | 200 | Every promise held; longest wait 1,180 ms. Three members' logs were checked |
| `forty-five-members-change`, 94 nodes, coded | 22 cores of its own, which it saturated | 30 | P8 violated: pauses of up to 22 s while the nodes started, and waits of up to 9.1 s after that. From the first change of the members on, the longest wait was 3,310 ms. The other promises held. Two members' logs were checked |

So the upgrade met its goal only with the wait for scores, which took up to 45 s a member. Back to back it missed, and that pace was not run on an idle machine.
`forty-five-members-change-with-faults` has still never run; both plans of 45 members need several machines.

## The procedures from the release archive

I followed the manual with the unpacked archive alone: four members from `member create`, a ceremony that adds one and removes one, and a recovery from the loss of two of four disks. All 350 receipts were in the audited log.
A wiped node of a member that had joined after genesis showed as `unavailable [the member is joining]`, since it judged itself by genesis. `status` now calls a voter that is behind by an epoch `recovering`.
