# Pulls that a quorum waits for

The mechanisms below have been replaced; see [state-sync.md](state-sync.md).

## Problem

A campaign of 1,078,302 seeds on `a322b08` had three needless elections and one node with too many objects. In all three elections the quorum needed a node that was pulling a block.

| Seed | Cause |
|---|---|
| 109816873, 110035679 | `PayloadWindow` measured a reply from the block's *first* request. Requests that had been lost counted as slow replies, so the timeout for a tiny block rose to about 3 s |
| 109017716 | The node asked the liar three times in a row, 250 ms each. Nothing kept it from choosing the same holder again |
| 115421301, and 62530209 of an earlier campaign | A wiped node held 812 parsed blocks, because the lookahead was 1,024 blocks or 40 MiB |

The first cause also violated P8 without any liar, when a member returned just as the leader stopped receiving.

## Method

At one failure in 250,000 seeds, a passing campaign says little about a fix. A temporary build therefore measured the near misses:

- **Gaps.** Every seed has liars. After its faults it heals for just over 2 s, so that the checker counts the leader as healthy, and then keeps exactly `q` members.
  The build prints each gap of 750 ms or more between the checkpoints of a healthy leader. The progress timeout is 1.2 s.
- **Objects.** Every seed with up to 7 members has the load of many tiny blocks, which otherwise 1 in 270 has. Each lagging node is measured every 100 ms.

## Options

The same 17,000 seeds:

| Build | Gaps of 750 ms or more | Longest |
|---|---|---|
| The release | 59 | 1,209 ms |
| Each holder once per round, and replies measured from their own request; no hedging | 62 | 1,206 ms |
| Hedging and rounds, with the old measurement | 1 | 775 ms |
| All three | 0 | |

**The guess that the measurement was the main cause was wrong.** It explained two of the three seeds, but the common near miss is plain: an idle interval, 300 ms of waiting for chunks,
and one or two timeouts of 250 ms. Only hedging moves that tail. The measurement still matters for payloads that are too large to hedge. With all three, 182,843 such seeds had one gap, of 775 ms.

A hedged request goes to one more holder every 100 ms while no checkpoint comes. The budget is 4 MiB/s for the whole shard, and nobody may overdraw it: 44 followers that each pulled one large
block from the leader would be the storm of [busy-hosts.md](busy-hosts.md). So in a shard of 45 only blocks of up to 90 KB are hedged. For larger ones, the lowest missing block ignores the measured timeout during a stall.

| When to hedge | Distinct payloads among 300 replies, for a node whose requests take 600 ms |
|---|---|
| Never (the release) | 303 of 305 |
| This node's root has not moved for 200 ms | 191 |
| It has seen no new checkpoint for 200 ms. A node that is far behind sees few, so this helped less than expected | 230 |
| The same, and not before 1.5 times the fastest recent reply | 286 |

The amplified seeds also found a cause that no campaign had: a snapshot request that got no answer waited 2 s, and the next went to a peer that had just crashed.
In the first 2 s of a stall it is now repeated every 250 ms, in rounds, and the answer of any peer that was asked counts.

A third measurement, of the margin to P8, found a member of 45 that waited 8.5 s for a receipt. Nodes that were stuck at one root had each committed a few more blocks, so they looked ahead to each other, while
every peer that had reported the history as pruned was avoided. A snapshot is now requested from peers beyond the midpoint to the newest checkpoint: five such nodes of 16 recover in 0.2 to 0.4 s instead of up to 6.2 s.

## The lookahead

An entry limit alone would not have helped: of the 70,676 objects, about half were the headers, states and bundles of the blocks. A limit low enough for the checker would also
hold only a few real blocks. A node also holds a whole range until its checkpoint, so ranges had to shrink too.

**The first attempt was a regression.** It fixed the lookahead at 128 blocks and ranges at 64, and avoided a source that a hedge had overtaken. No seed failed, because a seed's backlog is short. A second
reader's probe found it: seconds until a node that the quorum needs has fetched a backlog of tiny blocks in a wide area, three seeds each.

| Members, time down | The release | First attempt | Now |
|---|---|---|---|
| 16, 40 s, 5 silent liars | 5.1 to 6.2 | 8.9 to 24.0 | 5.2 to 6.2 |
| 7, 60 s (the two seeds without a snapshot) | 6.5, 7.4 | 10.0, 10.3 | 6.8, 7.7 |
| The same with syncs of 100 ms | 6.6, 7.6 | 19 to 22 | 7.8, 8.9 |
| 4, 30 s | 0.9 to 2.1 | Not run | 2.9 to 3.1 |

Honest sources that answered second were all avoided, so silent liars were chosen as often as they; that rule is gone. The lookahead now has 128 blocks at least, and up to 1,024 while its entries plus 12 per block
stay within 1,150 per peer. That number is tuned, not derived: at 1,200 per member the regression test's node held 31,681 objects against its limit of 25,000, and at 900 per member seven members were slower.
A range has 16 blocks per member, up to 256. Small shards pay for the bound with slower catch-up of tiny blocks. Entries also count 128 bytes each towards 32 MiB, and blocks beyond the lookahead that no range covers wait 500 ms for one.

| Build | Seeds of tiny blocks | Most objects per member (the limit is 10,000) |
|---|---|---|
| The release | 300 | 10,721 |
| First attempt | 10,790 | 8,030 |
| Now | 2,445 | 7,608 |

A node that is behind the newest checkpoint also drops proposals more than 128 blocks above its root. Its peers had already stopped relaying to it there.

**A short backlog escaped the pacing.** Headers fetched backwards were taken for proposals, so their blocks were pulled as chunks. When 14 of 45 members returned after 6 s at 12.5 MB/s in the simulator,
they pulled 650 MB in the first second, and the worst p99 of a second was 2,164 ms. An endorsed block is no proposal now: 323 MB, and 954 ms. The pacer then exceeded its burst by one block per node, and now counts that block.

**Real nodes gained less than hoped.** One of four was killed for 14 s of load and restarted, with the default heap, on a machine shared with other work. One run each, with the first attempt, whose limits for large blocks are today's:

| | The release | Now |
|---|---|---|
| Without load | 1,266 MiB in 24.1 s, 1,097 MiB RSS | 1,200 MiB in 22.8 s, 1,115 MiB |
| Without load, again | 1,100 MiB in 22.3 s, 937 MiB | 781 MiB in 13.9 s, 698 MiB |
| Under 40,000 entries/s | 2,172 MiB in 34.9 s, 881 MiB | 1,142 MiB in 18.6 s, 785 MiB |

The rate is the same, 52 to 65 MB/s with the start-up. In the second pair the heap after mixed collections was about 330 MiB instead of 460 to 540, but the backlogs differ, and the target of 512 MiB RSS is still missed.
The lookahead is no longer the cause: a full collection in the middle of another catch-up left 86 MiB of live objects, and that node still reached 1,085 MiB RSS.
