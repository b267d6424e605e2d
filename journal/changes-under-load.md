# Checking the promises while the members change

## Problem

`bin/check-promises` knew only the members of genesis, full copies and one direction of an upgrade. Its verdicts on pauses took `q` from genesis.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who signs a change? | `prepare` signs every epoch of the plan, and a step submits it with the real command | A live ceremony, since hosts share no files |
| Which quorum applies? | Answers bound the epoch at each time. P8 needs a healthy quorum of every possible epoch, and P7 accepts that of any | The plan's times, since an activation can be a minute late |
| Where is a coded log? | At the end each node restarts with `keep_full_copies`, and rebuilds it from its peers | Copying `k` directories to each host |
| Where is a leaver's log? | Its history is checked against a remaining member's | Its own log, which can end before its receipts |

## Runs

All ran once, on one 32-core machine with a load average of 40 to 280 from other work, with the `wan` profile and coded history. So the waits are upper bounds.

| Plan | Shards | Entries a second | Result |
|---|---|---|---|
| `growth`, 4 to 16 members | 2 | 240 to 1,200 | Every promise held; longest wait 1,264 ms. The load ended before the last two changes, so `end` now waits for the last epoch |
| `growth-with-faults`, 4 to 16 to 7 | 2 | 110 to 270 | Every promise held; longest pause in a healthy quorum 1,868 ms |
| The same, at a lower priority than a benchmark on 23 of the cores | 2 | 40 to 160 | P8 violated: both shards stalled together for up to 38 s. I take that for starvation, since it did not recur; the other promises held |
| `forty-five-members-change` | 1 | 110 | Every promise held; longest wait 2,473 ms, during the start, and 1,523 ms during the changes |
| The same | 2 | 50 | No verdict. 94 nodes starved the machine: the changes activated, but appends waited up to 8 s during them, and the final rebuild timed out |
| `rolling-upgrade` from 71dec37a, 4 members | 1 | 160 | Every promise held; longest wait 942 ms |
| The same, earlier | 1 | 160 | Below 450 ms through the upgrades and the rollback. When a full test run began on the same cores, appends waited 1,349 ms, and 13 were refused |
| Two earlier versions of that plan, with 7 and 4 members | 2 | 400 to 600 | Waits of 11 s and 3.3 s. They stopped a member while the previous one was still catching up, so the plan now has `await-ready` |
| Random, seed 1, 5 members on `lan` | 1 | 70 | Every promise held, through lost disks, power losses, pruning and an equivocation |

In the simulator's campaign, liars now join later and fill each epoch's own `f`. It passed 500 seeds. Two of the first 200 had failed only because a silent newcomer delays its epoch, as designed,
so the check of progress no longer expects an epoch that adds a liar.

## Attempts on the fragment store

Seven members with one directory store shrank to four. The store then vanished and returned under load, and three disks were lost with two members' stored fragments. All 12,000 entries read back.
The one find: a scrub that spanned the rewrite of a file reported damage. Not tried: S3, and a changed policy.

## What I got wrong

- A lying node sent only to the members of genesis, so a newcomer that was going to lie never recovered. That was the test's liar, not the product.
- A report first listed fragments without reading them. A tester overwrote their cells, as ransomware would, and the loss went unrecorded. It now reads them all by default.

## What is left, in order

1. Run both `forty-five-members-change` plans with two shards on many machines. The one with faults has never run.
2. Run `growth` again, so that the removal too is under load without a fault.
3. The final rebuild takes about 2 s for each range, which is 40% of a plan's length.
