# Signing the checkpoint with the commit vote

**Reverted**, because the early signatures [help to forge a receipt](tentative-signatures-forge-a-receipt.md).

## Problem

A block took three rounds of votes: prepare, commit and checkpoint. On 45 machines the last one took 28 ms of 204
([wide-area-latency.md](wide-area-latency.md)). It decided nothing: it only turned `q` unsigned commit votes into `q` signatures.

## Why two rounds suffice

A checkpoint names the header's hash, which covers the term, and a node casts commit votes only in the block's own term. So `q` checkpoint
signatures that were sent with commit votes are `q` commit votes of one term, and the block is committed. Receipts and segments do not change.

What changes is the meaning of fewer signatures. An honest member may sign a block that a later term replaces.

| Relied on the old meaning | Now |
|---|---|
| `f + 1` signatures show a block committed | Only *final* votes count for this. The model forks the log if tentative ones do (`bug-tentative-as-final`) |
| One signature per member and height | One final vote, and one tentative vote per term |
| The audit's `double_signers` | A fork still needs `2q - n` misused keys, but across terms the list can also hold honest members. It could before too if the heights differed: a node that had signed a block without seeing it certified went on voting |
| The block that carries votes for an epoch's last block | Gets no signature; that case still takes three rounds |

## Options

| Option | Verdict |
|---|---|
| Send the old `CheckpointVote` earlier | Unsafe in a rolling upgrade: a node of 0.1.0 commits on `f + 1` of them |
| A new message, and always the final vote too | Safe, but four votes per block instead of three |
| **A new message, and the final vote only to peers that have not sent the new one** | Chosen. Nodes of 0.1.0 drop unknown messages, so nothing is negotiated. `Commit` stays and shares a datagram with the signature |

## Result

Simulator, 45 members, wide-area network with 2% loss and no parity, computations of 0 to 6 ms, syncs of 0 to 4 ms, no client batching.
Five seeds, pooled; p50 / p99 in ms.

| Load | Three rounds | Two rounds |
|---|---|---|
| 12.4 MB/s from 45 producers, 4 s a seed | 172 / 245 | 146 / 219 |
| 12 bundles a second, 30 s a seed | 137 / 209 | 111 / 172 |
| The same with 14 silent liars | 524 / 820 | 460 / 749 |

On 45 machines at 12,500 entries/s, single runs of 15 s: 213 / 401 before, and 163 / 219 and 167 / 230 after. Those builds also differ by
other changes of the same day.

Each node also sends and receives one round of packets less per block, and checks as many signatures as before.

Four constants assumed that a prepare certificate is two rounds from its checkpoint, and were rescaled: the threshold for a wide area, the hop
time in a stalled run, the caps on a deposed leader's delay, and the test for a slow link.

The first campaign (120,085 seeds) had one failure, an older bug: a node pulled a block from a peer that it had muted, ignored the answer, and
delayed a bare quorum past a shortened timeout.
