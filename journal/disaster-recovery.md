# Disaster recovery by ordinary consensus

## Problem

A node with a lost disk recovers only from `q` intact ones, so more than `n - q` lost disks stopped a shard for good.

## Options

| Option | Outcome |
|---|---|
| A special first block of a new epoch, certified by the new keys | Rejected on paper. Catch-up, repair, the client and four verifiers would each need a second kind of header, election and certificate. It would survive the loss of the signing keys, which the chosen design does not |
| Copy the best survivor's directory to everyone, as intact | Rejected on paper. Nothing would record it, and a later receipt of the lost branch would look valid |
| **The operator's order makes a node intact at the signed point, and the old keys close their epoch by consensus** | Chosen. The log stays an ordinary chain, and no ledger rule changes. Only the verdict on a receipt does |

## Details that mattered

- **A size is not enough for a point.** The highest lock may be uncommitted, and a lost term may have committed a rival of the same size. The highest checkpoint is too low: under load, the last receipts' checkpoints are on no survivor.
  So the point has the checkpoint's size and the tree roots up to the lock. Roots, not header hashes, because the closing blocks are empty and may certify a retry.
- **The order is a file in the data directory, not a consequence of `configurations.json`.** Otherwise every later lost disk would replay to the point and declare itself intact. A repeated order is harmless too:
  it needs a quorum's answers from that epoch.
- **The nodes skip 2^20 terms.** A certificate of a lost term could otherwise outrank the new locks, and an honest leader could sign a lost term again and be banned.
- **An archive has no prepare certificate,** and an election must name one for its parent. The nodes sign one anew for their root, which is committed and so conflicts with nothing.
- The node takes no append until the epoch has ended, since that receipt would be beyond the point.

## Measurements

In the simulator on `wan`, with half of the disks lost and exactly a quorum restarted, the first new receipt came after 0.8 to 1.3 s with 4 members, 1.3 to 1.4 s with 7, 1.7 s with 16 and 2.2 s with 45 (`DisasterScenarioTest`).
`DisasterRecoveryIT` runs the runbook on real processes, for two lost disks of 4, and for all four with an archive.

## Producers that are ahead of the log

The first version left clients out. A tester found that a gateway with lost entries never appended to the shard again, because nodes hold a sequence that begins after a gap.
Its store would also have answered a retry of a lost record with a dead receipt, or with that of the entry that reused the index.

| Option | Verdict |
|---|---|
| Restart clients, and give the gateway a new data directory | Loses what it spooled during the outage |
| Nodes answer a gap with a conflict | A lagging node cannot tell a gap from its own lag |
| The client asks `f + 1` current nodes for its sequence's end, only in a shard that has had a recovery; the gateway removes lost receipts at its start | Chosen. A liar that replays the lost bundles in that moment can cause duplicates |

## Left to do, in order

1. Record the coded ranges that cannot be rebuilt in the configuration, and let custody certificates and changes of the members skip them.
2. A report can name a lock whose block its member withholds. Let a report carry the blocks above its checkpoint.
3. A running reader keeps a lost checkpoint as its newest in `VerifiedState`. That probably stalled a standby gateway in one run; the cause is not confirmed.
4. No model covers the restart.
