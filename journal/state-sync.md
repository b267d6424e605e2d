# One scheduler for all requests

## Problem

Seven classes with 39 constants decided when a node fetched headers, payloads and snapshots. Their rates (192, 32, 20 and 4 MiB/s) and their smallest window (4 MiB) fitted
links of 1 Gbit/s. At 25 Mbit/s that window alone is a queue of 1.3 s. Two faults came from catch-up not knowing about epochs:

- A checkpoint of a later epoch cannot be verified, so a node in an old epoch believed itself current. It asked for one range per stall timeout and never took a snapshot.
- A snapshot was verified from genesis, so a quorum of retired keys could move a node back to their epoch.

## Design

`StateSync` lists what is missing, in order of importance. `RequestScheduler` knows nothing of blocks, so it has unit tests against a model of one downlink.

| Question | Rule |
|---|---|
| How much | Each reply changes the window by its size times (target time / actual time - 1), at most doubling. After a round the window is the delivery rate times the target: 1.5 least reply times plus 20 ms |
| The least reply time | The peer's least round trip plus the least time beyond it, or the size times the least time per byte. It is measured anew only when the window is at its minimum, so a queue cannot raise it |
| When again | A hedge after 1.5 expected times plus 20 ms, a timeout after twice that. Each timeout allows for one more copy on the link |
| From whom | The least (round trip + past delay) times (open requests + 1 + a random fraction). Every holder once before any twice |

Rejected without a run: the round trip of heartbeats as the only signal, because a full drop-tail queue caps it while the backlog grows at the senders; and requests for slices
of a payload, because a slice cannot be verified.

## Options

In the model: 44 peers, blocks of 320 KB, 220 Mbit/s. The model is deterministic, so each figure is one run.

| Tolerance | Longest queue at round trips of 50 and 300 ms | Use of the link in the first 3 s, the same | The same at 50 ms with 14 silent peers |
|---|---|---|---|
| 1.25 | 54, 129 ms | 92%, 10% | 60% |
| **1.5** | 77, 234 ms | 94%, 24% | 88% |
| 2 | 124, 525 ms | 95%, 49% | 86% |

So the queue is short but not zero, and the window opens slowly at 300 ms. Later all three fill the link.

| First attempt | What happened | Change, and its effect |
|---|---|---|
| A peer's measured delay halves every 3 s | At 300 ms and 1 Gbit/s silent peers were tried again too often: 39 MB/s | Every 64 timeouts: 96 MB/s |
| Every hedge follows the fastest recent reply | 14% more requests than blocks at 25 Mbit/s and 1 ms | Large replies follow the median: 1% |
| One set of reply times | Empty blocks erased the measured rate: 10 to 20% duplicates at 25 Mbit/s in the simulator | Large replies have their own: 6 to 8% |
| Any named header is requested until the root passes it | 14 faulty leaders in a row each named some: 25,125 requests in the last term, against the release's 6,362 | Given up after its term and `f + 1` requests: 9,798 |
| A needlessly short range counts as a failure of its peer | Its prompt payloads erased that, and it supplied 31 ranges of one block | Such peers are asked last for ranges: 8 |
| A required header is requested at once | A healthy shard requested headers that were only reordered | Waiting 20 ms removed them, but 14 faulty leaders in a row then lasted 13.1 s instead of 12.6 (mean of six seeds). **Reverted** |
| A starting node uses its round trip estimate of 0 | It hedged after 20 ms | 250 ms until a heartbeat returns. **Little gain**: 10% duplicates instead of 13% at 300 ms. Reverted |

Still weak in the model: 14 silent peers with blocks of 8 MB at 25 Mbit/s leave 26% of the link in use over the first 25 s, because each costs one timeout of seconds.
At 300 ms and 1 Gbit/s, 14 peers that answer in three round trips leave 46 MB/s of the 105 that the memory budget allows.

## Results

In the simulator, one seed unless stated. The congestion controller changed in the same period, so not every difference is the scheduler's.

| | The release | Now |
|---|---|---|
| Catch-up at 1 Gbit/s and 2% loss, 4 members | 68 MB/s | 83 MB/s; 66 to 103 with earlier controllers |
| The same, 16 members of which 5 never answer (before the controller) | 61 MB/s | 100 MB/s |
| 4,400 blocks in two earlier epochs | Over 10 s | 2.6 s |
| 5 of 16 return at peak load, until they take appends (four seeds) | 3.9 to 4.1 s | 1.4 to 1.5 s |
| The slowest append meanwhile | 260 to 319 ms | **246 to 383 ms** |
| 25 Mbit/s at 1, 70 and 300 ms: share of the link that carries missing payloads | Not run | 76%, 74%, 58%, with 7 to 10% duplicates |
| A straggler at 25 Mbit/s that the quorum suddenly needs reaches the shard | Not run | 1.8 s, by snapshot |

On real processes: 7 members at 6,000 entries/s, one down for 75 s across two key rotations, then two more killed and the first started. From its start command to the next receipt took
61.9 s with the release and 9.8 s now. One run each, on 32 cores with a load average of 58. Most of the 9.8 s is not catch-up: the node had its snapshot 0.8 s after it listened.

## Which rules the tests hold

52 rules were removed one at a time. Thirteen removals at first failed no test, and twelve of those now have one. The other is the preference for snapshot holders
that are far ahead: an assertion that no stuck peer is ever asked failed in some seeds, since those remain the fallback, and was withdrawn. Not covered: the delay before a header is requested, the order of unproven blocks, the limit on
requests to lock holders, and the order in which a server serves snapshots.
