# Retention is a policy, and fragments follow the voters

## Retention

Each member expired its own archive with its admin key, and fragments never expired. [docs/coded-history.md](../docs/coded-history.md#retention) describes the result.

| Option | Outcome |
|---|---|
| Each node deletes by the log time and the settings, with no record | After a hold, a wiped node cannot know what has gone, and tries to repair it for ever. And the log time is a median of clocks: one bad time source for most members would erase six years |
| A watermark in the state, raised at each configuration | Solves the first problem only |
| **A certificate of a quorum of nodes** | Chosen. The ledger checks the times. Each signer also counts scoring windows, which follow elapsed time |

The audit needs no certificate: a missing start is allowed if any verified block's policy allowed it. So one rule covers coded ranges, archives and a member's `expire`. A member chooses the epoch in which it signs an expiry record,
so it can claim that the record precedes the policy. Only logging each record would prevent that; the audit warns.

What went wrong:

- Nodes proposed the largest batch that their own stored checkpoints allowed. Under a hold the cutoff stands still, so two of four disagreed for ever. A batch is now at most half of what is due.
- A segment must start at a checkpoint, so a rebuilt log starts a little after the first kept range does. Signers checked that their own next checkpoint was past the retention. On real processes an auditor used the
  directories of two members whose next checkpoint lay 1,133 held entries later, and failed. The bound is now the same for all members: the next range or 256 blocks, plus 128.

## Changes of the voters

Member numbers only grow, and a range commits to 1.5 times its members' fragments.

| Option | Outcome |
|---|---|
| Commit to 100 fragments | With `k = 2`, 50 times the content to code and hash |
| The member's number modulo the fragment count | Replacements make duplicates, although the departed members' fragments are free |
| **A position: the lowest that is free when the member joins** | Chosen. It follows from the chain, so the offline check and the ledger share one function, and the state needs no table |

`holders` came from the newest certificate, which can be a week old and usually has only the first 38 signers. A pending change now empties it, and every member claims anew, so a dead member does not count.

With `k = q - f`, five members code with `k = 3`, which four cannot hold with a margin. So adding a member to four could never be undone. Clusters with `f = 1` now share `k = 2`, and every code has at least 16 fragments.

## Pruning and rebuilt nodes

A member that had pruned a range could not sign for it. It now has its repairer fetch that one segment again. Reading single blocks from peers would have needed a second path for headers and snapshots.

A rebuilt node fetched its pruned history until its disk was full. A fixed reserve would stop a short backfill on a disk that other files fill, so the reserve grows with what was fetched, up to a quarter of the disk.
`archive` and `prune` compared file names; they now accept segments with other bounds whose checkpoints link to the node's.

In one run, four members with a retention of 30 s went through three kills of all nodes, two of one node and a lost disk under load. No entry expired at an age below 41 s, and three pairs of directories each verified the rest.

A wiped node of a log of 50 million small entries was ready 3.6 s after its start, in one run. It starts from a snapshot, so the length does not matter.

## What is left, in order

1. A member that ran `expire` before the policy cannot sign for those ranges. Let the series start at a time that the policy names; `LogHistory` assumes that the coded prefix starts at height 1.
2. Recode ranges, for a cluster that shrinks by a quarter or outgrows its spare fragments. The rule also counts the codes of epochs whose ranges have expired.
3. Repair downloads `k` times what it stores, one range at a time. A peer that sends only the fragment must recode the whole range, since the proof needs every fragment's root, and the tables need `f + 1` equal hashes.
4. A node that only restored an old disk learns of a missing fragment from its scrubber or a challenge, so its claim can be wrong until then. A challenge can be answered by rebuilding the cell.
5. Give proofs of old entries their own queue. Coded pages are now built eight at a time, and a sequential read or repair fetches four runs ahead; neither gain was measured.
6. Keep fragments in the member's directory or S3 store, and move the archive code out of `cli` and `storage`.
7. Not measured: the p99 beside coding at the peak, repair at scale, and the cost of six years. The simulator knows nothing of custody. Expiry had kills at each step, but no power loss.
