# Restarts, stalls and lagging candidates under load

## Problem

[On 45 machines](fewer-batches-on-45-machines.md#failures-at-12500-entries-a-second) a restarted node did not move for 3 s and needed 10 s to be current, its member's appends were refused,
and a paused leader cost 3 to 4 s because the next candidate was starved.

## Trace of a restart

A temporary build logged a restarted node's request window, replies and blocks five times a second: 7 and 10 nodes on the `wan` profile, offered 12,500 entries a second.
Other work kept the machine at a load average of 200 to 430, so the shard was overloaded and the nodes were more starved than on those machines. The traces show mechanisms, not their share there.

| What the trace showed | Change |
|---|---|
| The window opened from one block, on new connections: 4 s from the first reply to 5 MB. The root moves only by ranges of 8 MiB | The first range shows the shard's bytes per second, by its headers' times. The window starts at that, at most the range |
| Once the event loop's delay passed 20 ms, late replies shrank the window from 8 MB to one block for 4 s, although the downlink had no queue | While only the loop is slow, the window stays at that rate |
| 112 blocks were in memory and 18 validated. Each validation cost a turn of the loop, 20 to 30 ms, which is the block interval | One task validates up to 16 endorsed blocks, or 4 MiB |

The open window failed `payloadsBeyondTheMemoryBudgetWaitForARange`, with 25.5 MB. The budget counted each block of a gap of headers as long as the one above the gap, and the small window had hidden that. It now counts the longest so far.

Three alternating pairs of runs with two restarts each: 7 members at 12,500 entries a second, on 8 cores that builds also used. The node was down for 5 s and its start. Times are from its first tick.

| | Before | After |
|---|---|---|
| Blocks behind | 475, 1,017, 638, 1,067, 610, 1,021 | 923, 876, 730, 925, 527, 773 |
| Seconds until its root had moved by over 8 blocks | 1.7, 1.5, 2.1, 1.7, 2.2, 1.7 | 2.0, 1.0, 1.5, 1.3, 1.4, 1.8 |
| Seconds until it took appends | 7.8, 12.8, 7.9, 12.7, 10.3, 12.3 | 9.8, 6.3, 7.8, 7.8, 6.2, 7.8 |
| All members' p99 in the 13 s after its start, ms | 143 to 182 | 166 to 194 |

No append failed in those periods. **The gain is a quarter, and the node fetches only two to three times as fast as the load.** With six peers the window stops growing at two small blocks each.
Ten members saturated the 8 cores: in one run of the new build a restart took 15 s, and the other had not ended after 13 s and cost 2,306 refusals.

The three changes were not measured apart on real processes. Each has a test that isolates it:

| Simulator | Before | After |
|---|---|---|
| 200 blocks, with tasks that take 25 ms, which only the runs change | 5,230 ms | 600 ms |
| 14 of 45 return after 6 s at the peak load, until all take appends; three seeds | 3.95, 4.1, 4.1 s | 3.35, 3.3, 3.3 s |
| The others' slowest append meanwhile | 210 ms | 200 to 220 ms |

A window of the whole memory budget at the start was not built: on 25 Mbit/s it is a queue of 8 s.

## The client

Neither cause was traced on real processes. Both were found by reading, and have a test that failed before.

- **It returned home too early:** at the first status that showed its newest checkpoint, for which it polled. The home node must now pass ten samples in a row, 300 ms apart. The price is 3 s more at another node.
- **A stall counted as overload.** The admission limit begins after three periods in which the queue grew. In a steady load every second period does, the stall is one, and the send window's slow reopening is another.
  The limit then refused the whole backlog. The first stall now restarts the count. Later ones do not while the queue keeps growing, or a shard that gives receipts in rare bursts would never be limited.
  An overload that begins with a stall is limited up to 1.5 s later.

The buffer stays at 16 MiB: it holds about 10 s of the busiest of 45 members in one shard. A slowdown to half the rate for 3 s still ends in refusals, since nothing tells it from the onset of an overload.

## A candidate that lags

A candidate whose root is not current suspects its own term, which followers already act on. That does not cover a node that has not recovered, which signs nothing, or one too starved to learn that it is behind.
So followers also suspect a candidate that is over 2 s behind. Both rules end after `f + 1` failed terms, so that a shard whose eligible members all lag still elects one. No message changed.

| Simulator; the slowest append in ms | Before | After |
|---|---|---|
| 16 members, the leader is killed; the candidate is 1 s behind, or 3 s and restarted | 1,220 and 1,243 | 380 and 447 |
| 45 members at the peak load, the leader pauses; the candidate's processor is 20 times slower; three seeds | 1,890, 1,910, 1,210 | 1,050, 1,040, 1,010 |

## A wrong conclusion

With these changes the 72 seeds of the overload on extremely slow processors had no election, where about one in 13 had one, so its known issue was removed. Seeds 1 to 200 then had five, the first at 85. The issue is back, as one in 40.

## Not solved

`BareQuorumScenarioTest` has both as expected failures. Three seeds each, at the peak load:

| The quorum suddenly needs | Result |
|---|---|
| A machine at a quarter of the speed, of 45 | The slowest append takes 1.6, 3.0 and 2.2 s |
| The same, of 16 | 4.0, 5.5 and 3.6 s |
| A machine at a tenth of the speed, of 45 | No checkpoint in 8 s, as before these changes. The simulated event loop drops nothing from its queue |
| Five links of 40 Mbit/s, after 14 liars stop voting | No new entry for 8.3, over 11.9 and 8.2 s; before these changes 8.9, 5.6 and over 11.9 s. **That misses P8** |

A trace of that last case found **a cost of the open window.** A node on 40 Mbit/s had opened it to 19 MB although its downlink had a queue. It took a snapshot, and then received the skipped blocks for 9 s, ahead of those that the quorum needed.
Opening the window only on an idle downlink gave pauses of 3.1, 9.8, 3.3, 2.5, over 11.9 and 2.4 s on six seeds. It is committed and reverted ("Do not open the request window while the downlink has a queue"),
because `leaderWhoseLinkAloneLimitsAFastShardIsReplaced` then fails, which was not traced. Start there, and then let a snapshot cancel the replies that are under way.

## On 540 nodes

Read from the logs and the two-second samples of that run; nothing was repeated.

| Event | Cause |
|---|---|
| Eleven generators found no 15 equal states of their producer in 30 s | A member's four generators ran on cloned machines with one credential, and so had one producer. Each failed in a shard to which another of them appended, so the state kept changing. Nine had refusals from that shard's nodes, so they were connected. The error now says that the answers differed |
| In the rolling restart, one append took 4.1 s | Its member's own machine lost 3.7 to 4 of 6 cores for those seconds. None of its nodes was restarting |
| 1,877 refusals of one member | Its own machine lost 3.5 to 3.8 cores. None of its nodes was restarting |
| 2,213 refusals, 871 of them of that member | For 4 s a shard cut a third to two thirds of its usual blocks, while its leader's machine lost 2.9 to 3.6 cores, until a verdict replaced it. That member's refused entries had waited at most 1.1 s |

The admission limit takes such a slowdown for an overload. A longer tolerance would avoid those refusals, and lengthen the answers at the onset of a real overload, which already miss their 3 s.
A dial's timeout for TCP is a fixed second, so a path with a longer round trip never connects.
