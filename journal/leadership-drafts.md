# Drafts for open leadership bugs

These commits are in the history through a merge that changed no file. None is tested.

| Bug | Commit | Design | State |
|---|---|---|---|
| A bare quorum's slow leader stays | 6ae30d37 | A heartbeat's hop omits its recipient | Replaced by [another fix](slow-leader-seems-as-fast-as-its-followers.md) |
| A slow follower disk keeps a starving leader | 5a2dab9c | A node with suspended timers joins `f + 1` suspicions | [Merged with changes](slow-follower-disk-keeps-starving-leader.md) |
| A connection reset deposes the leader | 47692e55 | A peer is disconnected only after a refused dial | [Merged](connection-reset-deposes-the-leader.md) |
| Slow receipts collapse a client's throughput | 05af957d | The stall timeout and queue follow the receipt time | [Replaced](slow-shard-collapses-send-window.md) |

A build with the first three also failed three cases of `SlowQuorumScenarioTest`, `SignedBlockScenarioTest`, `RestoredDiskScenarioTest` and, on a busy host, one saturated-link schedule.
