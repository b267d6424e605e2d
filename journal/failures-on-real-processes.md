# Failures on real processes

The [failover figures](failover-hops.md) came from the simulator, and real processes had shown no gain. `benchmarks/failover` now runs every event on 45 processes with the `wan` profile, and checks each receipt against the log.
A temporary build logged each node's blocks, messages, processor time and compile time at every tick. Times are in ms. *Slowest* is the slowest append of a member whose own node did not fail.

## The machine is part of the result

45 nodes at 5,000 entries a second take 13 to 15 cores when warm. After each first fault they took 25 to 29 for up to ten seconds, because 45 compilers worked at once.
On separate machines that work would run beside the event loop. The benchmark therefore offers 3,000 entries a second, and even so its tails include waits for a processor.

| Slowest; one run each on 23 shared cores | No fault | Handover | Paused | Split | It heals | False data | Killed | 14 down | They return |
|---|---|---|---|---|---|---|---|---|---|
| 5,000/s, no class cache | 434 | 647 | Refused | 2,345 | Refused | 1,784 | 615 | 385 | 514 |
| The same again | 504 | 740 | 1,287 | 3,333 | Refused | 605 | 591 | 457 | 681 |
| 3,000/s, with a cache whose training has faults | 258 | 462 | 1,039 | 1,238 | 876 | 681 | 671 | 377 | 426 |

## Results

Three runs of each build, alternately, at 3,000 entries a second on 32 idle threads; [performance.md](../docs/performance.md#failures) has every figure. 71dec37a ran with the same runner and its own class cache.
The gain is that of all work since then, most of it on processor time and compilation, and not of this entry's changes alone.

| Median of three runs | No fault | Handover | Killed | Paused | Home node, all | Split, all | 14 down, p99 | Return, p99 | False data, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 71dec37a | 422 | 600 | 698 | 1,088 | 447 | 2,744 | 397 | 559 | 1,636 |
| Now | 224 | 369 | 491 | 952 | 217 | 2,163 | 311 | 288 | 339 |
| Goal | | **250** | **400** | **700** | 600 | **2,000** | 500 | 350 | 400 |

One run each missed the last three goals. In the one with 14 down, the schedule had killed the new leader too; it now spares it. The other two were not traced, nor was the remaining wait of a minority's clients in a split.

An earlier comparison at 5,000 entries a second, on a machine that lost 2 to 5 cores to other tenants, saturated both builds. 71dec37a's slowest append was then 665 to 940 for a handover, 1,061 to 4,823 for a killed leader,
and 1.3 to 11.5 s for a paused one. The one plain run of the build of that time had 530, 1,797 and 985.

## Traces

| Event | Where the time goes |
|---|---|
| Killed, 671 | The oldest waiting entry is about 100 old. The kernel needs about 100 to end the process and close its sockets, and the dial that confirms it takes a round trip: suspicions leave at 140 to 195. The term changes at 210 and the election is at 284. The second block has its checkpoint at 505, and the third, with the rest of the backlog, at 552 |
| Paused, 1,039 | Suspicions at 570, the election at 649, and four blocks of backlog from 904 to 967 |
| Handover, 740 | The last block takes 157, since it needs plain checkpoint votes. The election takes 71, the second block is cut 34 later, and it takes 249, of which one hop is the plain votes |
| A split heals | The compilers of the traced nodes ran most of the time, and their event loops got a tenth of a core. Blocks took over a second. The nodes then took that wait for a queue in the network, and paced themselves at 5 MB/s for seconds |
| A split | The quorum resumes after 1.1 s. Clients of the minority waited up to 3.3 s if their standby node was in it too; the client now leaves such a node at once |
| False data | Followers mute the 14 liars, which leaves a bare quorum without parity. One node stored 16 blocks in time and had a prepare certificate for only 6 |

## Changes

| Change | Gain by itself |
|---|---|
| The fault runner's nodes use the class cache. Its own jars on the class path had disabled it, so earlier fault runs measured nodes that loaded the election's classes from jars, on the event loop | Not measured alone |
| The cache's training includes handovers and a late node | Not measured alone; see the third row above |
| **Votes get parity once only a bare quorum has prepared a block.** The transport learned of a shortage only at a checkpoint, and lag is measured by checkpoints. So the 45% of nodes that had lost a vote never turned parity on, and their repeated votes were lost again | Simulator, 14 members fall silent, three seeds: 500, 571 and 494 become 353, 383 and 362 |

## What failed

| Option | Result |
|---|---|
| A term's pads travel during its election, instead of after its first checkpoint and 250 more. Committed and reverted | It saves the backlog a hop: a handover's 317, 331 and 306 become 293, 298 and 288, and a killed leader's 317, 335 and 325 become 335, 313 and 290. But `backlogOfALeaderChangeDrainsDespiteADelayAtTheSuccessor` then has a second term change. Four of six seeds of that case got faster, so the change probably only exposes item 2 below |
| Parity when few peers' votes are within 100 of the checkpoints | No gain (460, 609 and 586), for the reason above: no checkpoint came |
| A term's first three blocks ignore the pacing rate | No change in the simulator, where the window does not bind at this rate |
| No uncommon traps in compiled code (`PerMethodTrapLimit=0`), against recompiling after a fault | One run on 32 cores was worse in most events, and compiled as long |
| 8,000 entries a second on 32 cores | Saturated after every fault, with thousands of refusals |

## The saturation sweep

`sweep --sample 60 --members 4,4,5,7,7,10,16 --no-recovery` had fallen from 51 passes to 46 with [complaints](complaints.md). On this entry's first build it passed 48, with no election and no needless handover.

| Misses | Trace |
|---|---|
| 1 | A leader on 400 Mbit/s stayed. Followers took 20 MB/s for the limit of the windows, although the leader's heartbeats said that its link was full. Fixed: it hands over, and the case passes |
| 3 | All links narrow suddenly. The shard stalls for 1 to 2 s, and a light member drains that backlog at its fair share, in 3 to 5 s. Its p99 is 1.9 s in that time and under 0.7 s afterwards |
| 2 | A burst on 4 members with round trips of 300. The windows need 4 s to open |
| 2 | The light member's own node is a narrow follower that no quorum needs |
| 4 | Three shards on long links with a shallow queue (54% of the capacity); the share of a TCP flow; and p99s of 1,022 and 1,090 |

The kinds were all [known before](measurements-moved-from-the-manual.md#the-saturation-sweep), except the first. With that fix, the sample with `--seed 5000` passes 54; it passed 50 before the complaints.
One of its misses is new: with five members, the busiest follower takes the narrow leader's downlink for its own limit. Two limited nodes look like a saturated quorum, so that leader stays until the complaint after 9 minutes.

## The distance to the goals

- **A handover cannot reach 250 here,** since the slowest append without any fault takes 220. It needs the last block, the term votes and one more block: ten hops.
  Entering the next term on the last block's prepare certificate would save two, but needs a new kind of proof.
- **A paused leader cannot reach 700** while it keeps its term through a pause of 500: that wait, the entries in flight and six hops are 800.
- **A killed leader** pays about 100 for the end of its process, and a round trip for [not trusting a reset](connection-reset-deposes-the-leader.md).

## Left, in order

1. **A candidate that is catching up should decline at once,** by suspecting its own term, which followers already act on. On 45 machines a paused leader cost 3.2 to 4 s, because its successor was starved,
   10 s behind and still eligible. Check that a quorum in which every eligible member lags still elects one.
2. A wait for the processor of over 200, or a step of 60 in the delay, counts as congestion, after which the rate regrows slowly. In
   `sweep --members 16 --link 1000 --load 1 --skew 0.92 --rate 12500 --fault successor_delayed --seconds 4 --no-recovery --seed 12`, an honest successor logs 50 entries a block, every member escalates, and it is
   deposed after 1.9 s. Fix that, and then restore the early pads.
3. Run 30 minutes of `wan` without a fault on real processes.
4. A node that was cut off starts to catch up with a window of 64 KiB, and moved its root only after 2.3 s. `PauseMeter` covers only a paused process.
5. Suspect a leader whose connection has closed once it has also been silent for two ticks, without waiting for the dial.
6. The narrow leader of five members, above.

## Every run of the results above

The manual now has a later series. These were its cells.

| Event | Measure | 71dec37a | Now | Goal |
|---|---|---|---|---|
| No fault | Slowest append | 502, 422, 360 | 213, 224, 228 | |
| A handover | Slowest | 692, 600, 535 | **366, 408, 369** | 250 |
| The leader is killed | Slowest | 796, 698, 531 | **461, 491, 493** | 400 |
| The leader pauses | Slowest | 1,238, 1,088, 1,070 | **1,002, 952, 943** | 700 |
| The busiest home node is killed | Slowest, of all | 457, 377, 447 | 269, 208, 217 | 600 |
| A split leaves 31 | Slowest | 1,657, 1,416, 1,321 | 1,315, 1,172, 1,385 | 2,000 |
| | Slowest, of all | 2,523, 3,197, 2,744 | **2,121, 2,196, 2,163** | 2,000 |
| It heals | p99, of all | 1,108, 982, 842 | 824, 580, 648 | |
| 14 members go down | p99 | 397, 447, 339 | 271, **858**, 311 | 500 |
| They return | p99, of all | 559, 610, 439 | **439**, 288, 275 | 350 |
| 14 start to serve false data | p99 | 2,134, 405, 1,636 | 335, 339, **494** | 400 |
| A cold start under load | p99 | 3,400, 2,311, 1,689 | **1,315, 1,444, 1,279** | 350 |
