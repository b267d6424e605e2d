# A recovery report that hides a lost range

## Problem

A disaster recovery lists the coded ranges of which the survivors' reports have fewer than `k` fragments. A report is only a statement, so one liar could hide any loss.
From the code, I expected three consequences. A node that had lost its disk would stop at the hidden range, and so neither hold nor serve any later one. No command would name the range.
And since the last report's index for a height overwrote the others', a liar could also move a listed span over intact entries, whose receipts would then count as lost.

## Options

| Option | Outcome |
|---|---|
| A report proves that it has the fragments | Rejected on paper. Its member can still withhold them a minute later |
| Count a range as lost unless it survives without the `f` best reports | Rejected by arithmetic. Two survivors of 4 would leave 1 fragment against `k = 2`, and 23 of 45 would leave 9 against 17. Every recovery of half the disks would give up all history |
| A certificate or a proposal that only lists spans | Not built. It is a new ledger rule for three verifiers, and is the cheapest remedy for the operator |
| A node reports only the range at which it has stopped | Rejected on paper. It names one range of many, and leaves the later ones at no margin |
| **A node goes on past such a range, and `status` lists what over `f` nodes lack** | Chosen. Only an attempt to rebuild shows a loss, whatever the reports said |

With fewer than `k = q - f` honest holders, at least `n - q + 1` honest nodes lack the range, which is over `f`. So liars can neither hide it from `status` nor invent one.

The range counts as damaged, which already meant: repair it in turn with the others, sign nothing and delete no full copy. A node skips only ranges from before a recovery,
because skipping ends the backfill of that range's full copy, and a node that is merely cut off should not do that. Salvaged files of a damaged range now stay too.

`propose` refuses two reports that no single log could satisfy. A liar can then misplace a span's end only among entries of which the honest reports have too few fragments anyway.

## Result

`CodedDisasterIT` lets a member report its fragments and then supply none. `status` named indexes 0 to 99, `read` exited with 2 and `audit` with 1, and appends went on.
A second recovery without that report recorded the range, and coding resumed. I had guessed exit code 3 for the read; it is 2, as for a recorded loss.

## What is left

Recording the range still takes a whole recovery, with its outage and new keys. A node lists at most 4,096 ranges, and stops at the next.
