# What one sender can cost the event loop

## Problem

Every message was decoded on the event loop before anything looked at it. A 32 MB snapshot made of short addresses takes over a second to decode,
because each address meets a regular expression. On four real nodes at 100 entries/s, one follower that sent such snapshots to the leader deposed it
after 5.4 s. When it sent snapshots and configurations to everyone, and costly bundles to the leader, honest members' appends waited up to 4.1 s. The only limit was 200,000 frames a second, which says nothing about their cost.

A second fault had the same cause, a limit in the wrong unit: proposed blocks were limited by encoded bytes, and a parsed one-byte entry takes 19 times its encoding.

## Options for loop time

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A fixed time per peer and second | On a slow host every honest peer exceeds it |
| A multiple of the median peer's time, as a hard limit | A leader, a catch-up source or a busy gateway rightly takes many times the median |
| A multiple of the (f + 1)th busiest peer's time | That peer can be the leader, and 14 liars that each match it fill the loop |
| Token buckets refilled with equal shares of elapsed time | 14 liars never run out, since together they cannot use more than all of it, and a turn then lasts 14 bursts |
| Deficit round robin over turns | Chosen. It delays a message only while other work is ready, so it needs no estimate of what is honest |

## Measurements

One run each, four real nodes on a shared 32-core machine with a load average of 30 to 60.

| | Before | After |
|---|---|---|
| `testkit/schedules/costly-messages.txt` | The leader is deposed; honest members wait up to 2.5 s | No election; up to 0.38 s |
| The first version of that schedule (everything at once, to everyone) | Up to 4.1 s | Up to 0.17 s |

The filter, the background decoder and the budget were not measured apart.

The budget costs 140 to 240 ns per message in a loop over 44 accounts, mostly for two clock readings; that is 0.5% of a core at 21,000 messages a second. It was measured before the processor clock was added, which is read at most about once a millisecond.

## Wrong guesses

- The first budget charged elapsed time. At 12,500 entries/s it deferred up to 312 honest messages per node in 10 s, because a descheduled thread or a collection
  was charged to whoever was being served. Long tasks are now capped by the thread's processor time, and the same run deferred none.
- The first schedule passed on the old code. When all loops are blocked, all timers stop too, so nobody suspects the leader. Only an attack on the leader alone deposes it.
- After the fix, that schedule still showed a p99 of 3 s. Those were the liar's own clients, queued behind its own flood.

## Retained memory

Charging each header for its worst case (5 MB for any block over 229 KB) would refuse an honest leader's 32 blocks in flight. Entries as views of the encoding would
still leave 32 bytes of leaf hash per 7-byte entry, and would not help with configurations. So a block counts its encoded length until it is parsed and its heap from then on, and is
dropped if that exceeds the limit, unless it is next or others have shown it to be needed. Of 60 blocks of 32,768 one-byte entries, a follower now keeps at most 11.

## Range replies

A short `RangeReply` could not close its request, because the same message also answered a `Status`: closing on it would have dropped an honest long reply that followed. A peer could thus answer
briefly and keep the right to 16 long replies. The answer to a `Status` now has its own tag, `RangeOffer`.

## The tests against release 0.2.0

Only test code was copied onto `3c921f4`.

| Test | On `3c921f4` |
|---|---|
| `costly-messages.txt`, with its liar from `0c66d56`, on four real nodes at a load average of 75 to 90 | Failed in two of two runs: the healthy leader lost its term during the six seconds of snapshots |
| `CatchUpScenarioTest.neededNodeReplaysEarlierEpochsWithoutWaitingBetweenRanges` | P8 violated: no receipt in 10,060 ms |
| `SnapshotScenarioTest.nodeFarBehindInAnEarlierEpochTakesASnapshot` | No snapshot: 581 payloads were fetched, against a limit of 200 |
