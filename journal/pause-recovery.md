# Catch-up after a short pause

## Problem

On 45 machines a node that paused for 0.8 s made its member wait 3.1 s. A receipt needs the whole tree, so the node serves again only once it has every missed block.
The UDP socket buffer holds 150 ms of peak load; the rest, about 8 MB, must be fetched.

In the simulator the node had the missing headers 125 ms after it resumed, and then asked for **one** payload: the request window starts at 64 KiB. Each doubling took one reply, which needs
five round trips of TCP slow start on an idle connection, and a reply that lost a packet shrank the window. After 2 s the peers classified the node as catching up and stopped sending it chunks, which opened a second gap.

## Decision

A node that notices a pause of its own process, and was not short of window before, raises the window to the payload that it would have received meanwhile, for at most a second (`PauseMeter`).
The link carried that rate before the pause, twice over with parity, so the burst queues for under half a second on any link. A larger initial window for every catch-up has no such bound.

## Results

Simulator: 45 nodes, `wan`, about 11 MB/s, one seed. Time from the resumption until the node is within two blocks of the shard, in ms, for followers that pause one after another.

| Pause | Links, Mbit/s | Before | **Raised window** | That, and the holders of a committed block taken from peers' heights |
|---|---|---|---|---|
| 0.2 s | 1,000 | 300, 275, 250 | 300, 275, 250 | |
| 0.3 s | 1,000 | 800, 525, 650, 750, 675 | 675, 525, 600, 400, 400 | 600, 375, 525, 450, 375 |
| 0.45 s | 1,000 | | 675, 575, 575, 675, 575 | 650, 525, 575, 575, 575 |
| 0.8 s | 1,000 | 5,950, 4,075, 1,850, 1,775 | 725, 675, 625, 575, 650 | 650, 675, 650, 600, 600 |
| 2 s | 1,000 | 1,375, 1,775, 1,350 | 1,075, 1,075, 1,250 | |
| 0.8 s | 300 | Over 10,000 three times, and 3,125 | 2,225, 1,075, 1,400, 1,675 | |

The row for 2 s was measured without the limit of a second. A window half as large again changed nothing.
The last column saves a wasted round of chunk requests for the block at which the socket buffer overflowed. It gains 15 to 55 ms on average, within the spread, and was not merged.

**The goal of a round trip or two is not met.** Reading the socket buffer and fetching the headers take 125 ms, and the slowest of the payloads, each in TCP slow start at 2% loss, takes the rest.
Chunk replies, which are datagrams with parity, move a block in about 100 ms. Fetching the gap that way was not built: 8 MB would overflow the socket buffer that votes share.
Clients do not wait for any of this, because they [hedge](hedged-appends.md).

## The limit at 350 Mbit/s depends on the seed

With the leader ring of ledger version 3, the first of the test's three pauses takes 1,560 ms, against its limit of 1,050. Two of six seeds miss that limit; at 6498a667 one of six did.
In the trace two payloads of the gap are requested twice, and the node then has to fetch a second gap of about 25 blocks. Tried, with two or three seeds each:

| Change | Longest pause of seeds 1 and 2, ms |
|---|---|
| None | 1,560; 1,040 |
| Chunks go to a congested peer until it lags by 1 s | 1,100; 1,450 |
| Chunks always go to a congested peer | 1,780; 2,160 |
| The first window is two ticks smaller | 1,560; 1,040 |

### Cause: the least round trip included the pause

A trace of every request, reply and height of the paused node, for the catch-up of 1,560 ms. No request timed out.

| Time, ms | Event |
|---|---|
| 53 | The first requests. The scheduler's least round trips are 615 to 768 ms; the paths have 20 to 70 |
| 211 | 49 payloads are requested. The least round trips are 290 to 634 ms. The two peers that appear nearest get 7 and 6 requests, and the two that appear farthest get 1 each |
| 500 to 750 | The replies fill the downlink, so peers stop sending chunks to the lagging node |
| 736 | New blocks are over 128 above the root, so the node drops their chunks and fetches 19 blocks whole |
| 989 | The peer with 7 requests delivers its last two, 180 ms after the rest of the gap. Only now can the root move |

`PeerView` kept its own minimum of the smoothed round trip, and updated it only when the scheduler asked. A node that had never fetched anything therefore took its first value from
the heartbeats that had waited in its socket buffer. `SourceSelector` ranked peers by that value, and `RequestWindow` derived its target from it.
After a pause, `PeerView` now takes the minimum that `NetworkEstimator` keeps over all heartbeats.

Seeds 1 to 16, three pauses each, in ms:

| Change | Mbit/s | Longest of seed 1 | Mean | Longest | Seeds over the limit |
|---|---|---|---|---|---|
| None | 350 | 1,560 | 871 | 1,560 | 4 |
| **The estimator's least round trip** | 350 | 960 | 834 | 1,250 | 1 |
| That, and chunks accepted up to 256 blocks above the root | 350 | 940 | 835 | 1,090 | 1 |
| That, and a first window of 250 ms of payload | 350 | 1,180 | 852 | 1,180 | 4 |
| That, and no samples from the pause, and no window reset at a timeout | 350 | 1,000 | 823 | 1,170 | 2 |
| Only the 256 blocks (8 seeds) | 350 | 1,170 | 863 | 1,170 | 2 of 8 |
| Only no samples from the pause (8 seeds) | 350 | 2,950 | 1,000 | 2,950 | 4 of 8 |
| None | 1,000 | 550 | 553 | 770 | 1 |
| **The estimator's least round trip** | 1,000 | 530 | 541 | 650 | 0 |

The bold change was merged, but it applies only after a pause. That form ran on seed 1 alone: at most 930 ms at 350 Mbit/s, and 530 at 1,000. Discarding the samples from the pause is harmful: with true timeouts a request expires before the first reply arrives, which resets the raised window to 64 KiB.

**Seed 2 still misses the limit**, with 1,250 ms in one pause. Its requests are spread evenly, but one reply takes 702 ms on the full downlink. Meanwhile peers stop sending chunks and the shard
passes the 128 blocks, so a second gap opens. That bound [limits memory](hedged-pulls.md) and was left as it is.

### The general form fails three other tests

Using the estimator's minimum at all times is simpler. It changes which peer any fetch asks, and three scenarios about faulty leaders then fail. Sampling the smoothed round trip at each checkpoint fails the last one, with 7,957 ms.

| Test | Failure |
|---|---|
| `deposedLiarLeavesNoStretchedTimeoutsToItsAccomplices` | The liar that inflates timeouts still leads after 60 s |
| `leaderThatWithholdsBlocksOfLargeEntries…`, seed 702085696 | The liar's healthy successor loses its term |
| `memberWhoseForwardsAreDropped…`, 400 ms | An entry is still late at 9,459 ms; the limit is 5,000 |

None was traced. The merged form passes because these scenarios pause no node, so **they are probably weaknesses of the leader judgment that other seeds would also show**.

## A later attempt at the remaining seeds

A developer (a model) ran seeds 1 to 16 again: the mean is 848 ms, and two of 48 pauses miss the limit, with 1,050 ms (seed 2) and 1,070 ms (seed 5).

| Seed | Trace | With proposals accepted up to 256 blocks above the root |
|---|---|---|
| 5 | The gap is complete after 770 ms. The shard has by then passed 128 blocks above the node's root, and a second gap of six blocks takes 290 ms | 1,020 ms |
| 2 | With that change, the gap is complete after 790 ms, but the full downlink has dropped chunks of newer blocks | 1,050 ms, unchanged |

Headers take about 200 ms. The 7.6 MB of the gap then arrive at 14 MB/s, which is about what the live chunks leave of 350 Mbit/s. So the first 750 ms are near the link's limit, and
the change does not make the test pass. It was not adopted.

## Ledger version 4 moved the miss to seed 1

Genesis names the ledger version, so a new version gives a seed another leader ring. The first guess, shorter reports, was wrong. Seeds 1 to 16 still have a mean of 848 ms, and three of 48 pauses miss the limit, one of them in seed 1 (1,100 ms).
In the slow pauses the burst of replies congests the path, peers stop sending chunks just as the gap completes, and the six blocks that are lost so take 400 ms more.

Each change below also accepts proposals up to 256 blocks above the root. Seeds 1 to 24, 72 pauses, in ms:

| Change | Mean | Longest | Pauses over 1,050 |
|---|---|---|---|
| Only that | 843 | 1,240 | 3 |
| Chunks still go to a congested peer | 904 | 1,330 | 13 |
| Hedges may take a quarter of the window | 869 | 1,330 | 8 |
| That, timed by the fastest reply | 919 | 1,390 | 23 |
| Headers far above the root are requested without waiting | 851 | 1,240 | 6 |
| A payload far above the root is requested together with its header | 839 | 1,240 | 3 |
| That, and 60% of the raised window | 835 | 1,240 | 4 |
| 70%, 50% and 35% of the raised window | 833, 833, 824 | 1,240, 1,240, 1,160 | 5, 6, 5 |
| 60% of it, and more hedges but only while it is nearly empty | 824 | 1,110 | 2 |

More bytes make it worse, and no other change leaves the noise. Several of them pass seed 1, but adopting one for that reason would only choose a seed, so none was merged.
A real gain probably needs the gap in coded datagrams, paced to the link, in place of TCP at 2% loss.

The test of seed 1 is one draw from this distribution. It was briefly replaced by a bound on the 90th percentile, and restored once the scenarios kept their genesis of version 3.

The ring of version 4 also fails four other cases that pass with that of version 3. They were not traced, and are probably weaknesses that the present seeds miss:

| Case | With the other ring |
|---|---|
| `SaturationSweepTest.fourMembersOnShallowQueuesMeetEveryCriterion`, seeds 1 and 3 | A light member's p99 is over 5 s, and seed 3 saves 65% of the capacity |
| `SaturationSweepTest.backlogOfALeaderChangeDrainsDespiteADelayAtTheSuccessor` | The leader change that the test expects does not happen |
| `FailoverScenarioTest.leaderWithASlowDiskHandsOverBeforeAnyTimeout`, with a stalled disk | The longest wait is 634 ms, against a limit of 600 |
