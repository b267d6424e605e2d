# Any cluster size on coded history, without recoding

## Problem

A range keeps the code of the epoch that certified it, and each voter held one fragment. So after coding, 45 members could shrink only to 32, and 4 could grow only to 30.
[retention-and-holders.md](retention-and-holders.md) planned to recode the ranges.

## Options

| Option | Outcome |
|---|---|
| Recode each range, under a new certificate | Rejected on paper. The ledger, the catalog and three verifiers need a second series of statements. Two codes of one range exist at once, and growth would recode too |
| Position `p` holds fragments `p` to `p + w - 1` | Rejected on paper. It needs no table, but neighbours overlap, so `w = k - s + 1`. After 45 members shrink to 16, each would store 10 of 17 fragments instead of 3 |
| Dense positions, and fragments `p + j * n` | Rejected on paper. One removal moves another member's position, which then fetches its whole history again |
| **Each voter holds a set, which follows from the chain** | Chosen. No statement changes, and the new work is an ordinary repair |

A code is now only `k`, with `4k` fragments. Let `s` be the voters that remain beside `f` liars and the margin, which is at least half of them. Each holds `w = ceil(k / s)` fragments. If `w > 1`, then `n * w < 4k`,
so no fragment repeats. If a cluster outgrows `4k`, fragments repeat, but any `s` voters still have `k` distinct ones. So the ledger only counts holders, and the Go verifier lost its table of positions.
`FragmentAssignmentTest` checks the worst choice of voters for every code, through random changes to every size.

## What I got wrong

- **Growth never needed anything.** The old rule did not count a voter whose fragment was a repetition. That was its only obstacle.
- With the least `w`, a change needs every voter's claim whenever `w * s` equals `k`. A cluster that had passed through 20 members needed all of 16, so one member that was down blocked the change for 7 days.
  `w` now uses `s - 1`. A spare of half the non-signers would be better for 45 members, but needs `5k` fragments, a quarter more to code and hash.
- I removed the shared `k = 2` of 4 to 6 members as a special case. Growing from 6 to 7 then needed all 7.
- A certificate that is logged while a change is pending made its signers holders, although they may have signed before they saw the change. It now empties the holders.
  I considered pausing all coding instead, but a newcomer's rebuild can take days, in which the full copies would pile up.

A node finds the files that lack a fragment in one sweep, and records the epoch in `coded/assignment`. Without that file, each start and each claim would open millions of summaries.

## What is left, in order

1. A sweep stops the coding of new ranges until it ends, and a removal of over a quarter fetches the whole history. Neither was measured on a large log.
2. While a backlog is being converted, certificates can follow each other faster than a newcomer claims. Its change then waits for the backlog's end.
3. A cluster that grows again keeps its surplus fragments until they expire.
