# Naming the member that slows a shard

**Problem.** A leader that was paused for 300 ms of every 350 showed as healthy, since it answered `status` and kept its score. No metric said where an append waits.

| Signal | Verdict, on paper except for the last |
|---|---|
| A node's own report of its loop delay | A faulty or paused node is the worst witness |
| Heartbeat round trips | They miss a slow disk, and mix distance with delay |
| The prepare vote's delay | A paused leader proposes and prepares within its 50 ms of running |
| **The commit vote's delay, as the other nodes measure it** | It covers the link, the processor and the disk. In the simulator it separates that leader from the farthest follower |

A vote is timed from the oldest block that it covers, because a node that wakes votes only for the newest. `status` takes the median over the reports, and never a value that only `f` reports reach.
It calls a member slow above twice the median member's delay plus 50 ms.

My first mean gave a peer's first vote the whole weight, so one late vote after a start made it slow for seconds. A vote now weighs at most a tenth.

Stages are measured per block, and for one bundle every 50 ms. Timing one bundle at a time would be simpler, but would sample slow periods least.

Not covered: a leader that votes promptly and delays inclusion shows in the `inclusion` stage, but `status` does not name it. The dashboard's metric names are tested; it has not been rendered in Grafana.
