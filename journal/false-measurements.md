# Faulty members against measurements and the uplink

## The problem

Pacing and timeouts follow heartbeats, which nobody can prove, and any peer may request data. New lies in the simulator showed what f members gain.
All figures are entries of 1 KiB a second: 10 members, 3 liars, 70 ms round trips, 2% loss, 20 simulated seconds, one seed each.
Without lies, the saturated shard at 25 Mbit/s carried 1,035 to 1,165 on four seeds before the changes, and 1,028 to 1,154 with those of the first six rows. The changes were measured together.

| Lie | Before | Change | After |
|---|---|---|---|
| A pacing rate of 0 and long delays while one honest node returns; 1,250 offered | 313 | Choose the quorum's figure among reachable peers, not current ones | 1,249 |
| No bytes received; no echoes; saturated | 654; 644 | `DeliveryEstimator` limits outlying reports by what was sent | 1,007; 1,011 |
| Slow only toward the leader, with one honest node narrow or remote | The leader hands over | The leader judges itself by most paths, not by the quorum's worst | It stays |
| Requests for votes, locks and proofs; saturated | 735 | `ReplyShares` | 929 |
| Requests for ranges while a node catches up | 549 blocks behind after 20 s | `ReplyShares`, and equal bytes per turn in `SendQueue` | Caught up, score 45 |
| Votes for hashes of no block | Stays eligible | `VoteMatcher` | Excluded |
| Outrun f narrow nodes, then stop voting | Deposed after 1.4 s | `StragglerDetector` stops the timers | The leader outlasts the catch-up |

## What failed

- Limiting each peer's ratio of delivered to sent bytes cost an honest shard 18%: a report covers another period than the bytes sent. Limits on rates, over two samples, do not.
- Queueing control replies beyond a peer's share sent locks that were outdated by then, which the vote checker caught. They are dropped instead.
- The first `StragglerDetector` rarely fired. A repeated commit vote took back its sender's claim to hold later blocks, the leader did not count itself as reachable,
  and a node that had reached the checkpoint no longer counted although it lacked the next block.

## What remains

- After the quorum has moved to f nodes with a tenth of the bandwidth, the block window still fits the fast links. In 7 of 12 runs a term ended within 20 s.
- Under a flood of chunk or control requests at 25 Mbit/s, with a load of half the capacity, a restarted node was still 220 to 240 blocks behind after 20 s, with score 0.
- Liars that repeat other nodes' votes in time keep their score, and count as part of the quorum's figures, without storing anything.
