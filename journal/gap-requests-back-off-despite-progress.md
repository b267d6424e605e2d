# A member's bundles wait for seconds beside idle links

- **Found by:** The saturation sweep: `sweep --variant narrowed --members 7 --link 35 --rtt 300 --loss 2 --queue 100 --load 0.9 --skew 2 --seed 12,13,14,15`.
- **Symptom:** After all links narrowed, three of the four seeds carried 51 to 63% of the capacity, and the busiest member waited 8 s.
- **Cause:** The narrowing lost about 900 of that member's entries. A home node answers a request with about 100 KB, so the gap needed nine requests.
  The leader spaced them by half of the gap's age, up to 2.3 s, although each answer had shortened the gap.
- **Fix:** The spacing starts again whenever the producer's sequence number rises. Those seeds now carry 80 to 85%, and the p99 is 5 s.
- **Test:** `SaturationSweepTest.longGapInForwardedBundlesDoesNotLeaveTheLinksIdle`.

## Misses that stay

Each is an expected failure of `SaturationSweepTest`.

| Case | Trace |
|---|---|
| A TCP flow fills a queue of 1 s on a light member's link | That node's requests take 1 s, so it falls behind and gives no receipts until the flow ends. Keeping half of its rate changed nothing. The sweep's client does not move to another node, as the library does |
| Narrow followers that no quorum needs | They lag by design, since the quorum sets the pace. The same client limit applies |
| Three shards of 16 members on 25 Mbit/s with a queue of 20 ms, at 300 ms | 54 to 56% of the capacity, on links that are 92 to 96% full. Blocks of about 38 KB, which suit that queue, have chunks of 3 KB: the chunks take 2.5 bytes per entry byte, and votes and heartbeats a quarter of the link |
| Four members on long, lossy links | Not traced. Which seeds miss changes with any change of timing, so the expected failure tries four. Seeds 4 and 6 were added with the third round of votes |

With 4 members, all links narrowed to 35 Mbit/s and seed 33, the leader hands over: its downlink is full for 1 s before any follower has met a limit, as if it alone were narrow.
Two followers met theirs 200 and 50 ms before that decision, but their reports waited in the full downlink or were dropped there. Waiting for the length of that queue only moved the handover by 150 ms,
and where the leader's link alone was narrow, two followers then suspected it before its handover in 1 of 8 cases. That was reverted: a deposal gives a strike, and a needless handover does not.
`leaderOfFourKeepsItsTermWhenAllLinksNarrow` is an expected failure.

## Four members whose chunks go over TCP

The fix flipped seed 3 of `sweep --members 4 --link 25 --rtt 1 --loss 0 --queue 20 --load 4 --skew 0` to 79% of the capacity. Three of six seeds had missed 80% without it too.
Bytes that wait in a socket delay no heartbeat, so the leader's rate rose to 37 Mbit/s, and the late blocks then caused repairs.

| Option | Ratio over six seeds | Kept |
|---|---|---|
| None | 0.66 to 0.98, measured without the reserved rate; the first four seeds are the same with it | |
| While most bytes go over TCP, a burst proves only the delivered rate | 0.80 to 1.01 | Yes |
| Added: followers also take late blocks for a queue | 0.84 to 1.01 | No: a lying leader could lower their rates, which excuse it |
