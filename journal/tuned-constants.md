# Fewer tuned constants

## Method

```sh
git grep -hE 'static final (int|long|double|float|Duration) ' COMMIT -- consensus/src/main | wc -l
```

This prints 178 at 3c921f4, so the aim is fewer than 88. It printed 103 at 6498a667, which had been reported as 102. It counts derived values, sentinels and a format version,
and no literal inside an expression. The changes below remove 17. The congestion controller's changes removed three more and streamed escalations added two, which leaves 85.

## Removed

| Constant | Now |
|---|---|
| `EquivocationDetector.FIRST_REPEAT_MILLIS`, `MAX_REPEAT_DOUBLING_COUNT` | Repeats double from the offer interval, without a cap |
| `HeaderRegistry.RECENT_COUNT` | A hash index of all slots replaces the cache of 16. Its speed was not measured |
| `RecordPool.MAX_RECORDS_PER_BLOCK` | Deleted. The block builder enforces the format's limit |
| `HandoverPolicy.SAME_SITE_ROUND_TRIP_MILLIS` | Deleted. Central handovers are optional now, and the ledger has its own margin |
| `StatusExchange.PROBED_PEER_COUNT` | log2 of the reachable peers, which is the old 6 at 45 members |
| `StatusExchange.REPLY_BYTES` | Computed from the quorum's signatures; headers are charged by their number |
| `BundlePool.GUARANTEED_ACCOUNT_BYTES` | A member's equal share of the pool: 1.4 MiB at 45 members, for 1.5 |
| `Forwarder.INITIAL_WINDOWS_BYTES` | One full block: 8 MiB for 6 |
| `Replica.MIN_DEFERRING_BLOCK_COUNT` | The leader's window, which only a node that is behind exceeds: 32 for 40 |
| `MemoryBudget.MAX_BYTES` | The memory limit of blocks in flight: 24 MiB for 32 |
| `ReplySizes.MAX_HEADER_LIST_BYTES` | The longest header reply |
| `BacklogMonitor.PERIOD_MILLIS` | The tracker's definition of a stall: 1 s for 1.25 |
| `ReplyTimes.EXPIRY_MILLIS` | The tracker's limit on lag: 2 s for 2.56 |
| `NetworkEstimator.MAX_HOP_MILLIS`, `RangeReply.MAX_HEADER_BYTES` | Second statements of the limit on lag and of the header length. No change of behavior |
| `PauseMeter.PERIOD_MILLIS` | Only an alias. It lowers the count and nothing else |

The limits of catching up and forwarding were measured together, not one by one. Simulator, one seed each unless stated:

| Figure | Before | After |
|---|---|---|
| Sync rate with 4 members; with 7 and silent peers, MB/s | 97.7; 99.1 | 96.6; 91.3 |
| A straggler at 25 Mbit/s reaches a stopped shard | 2,080 ms | 1,280 ms |
| Five of 16 members return | 1,410 ms | 1,560 ms |
| Bytes per needed byte at 25 Mbit/s and 70 ms | 1.06 | 1.03 |
| Four sweep cases with 30 seeds each: runs that meet every criterion | 105 | 103 |

## Tried and kept

- `PrepareVoter.MAX_VOTE_LAG_BLOCKS` (64) was replaced by the vote window (128). Catching up after a pause at 350 Mbit/s then took a mean of 938 ms instead of 877 ms, over 18 pauses. It is back.
- `AnchorQueue.RELEASE_INTERVAL_MILLIS` could be the measured turnaround, but that is under a second and would break the documented limit of one anchor per shard and second. Not built.
