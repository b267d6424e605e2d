# Hedged appends

## Problem

On 45 machines, a home node's pause of 0.8 s made its member wait 3.1 s. The client left a node only after 2 s without a receipt, and then began a handshake.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Resend every late bundle, within a budget | An overload or a leader failure makes all bundles late, so every client would spend its budget when that hurts most |
| Keep both connections and take the first receipt | Both nodes forward every byte. And the client discards a receipt's run that starts in a bundle that is saved already, so overlapping runs from two nodes could leave entries without a receipt |
| A new, short progress request | Older nodes close the connection on an unknown request |
| **Ask the active and a standby node for their status, and move only if the standby is better** | Chosen. Closing the first connection withdraws its bundles there. Copies that reached the leader still count, and the standby gives their receipts |

The standby has the shortest status round trip of five dials, each a race of three nodes. The busiest member resends about 650 KB in TCP slow start, so distance matters.
Comparing handshakes failed: they took 78 to 166 ms on paths of 20 to 40 ms, and two of five standbys were at a farther site than necessary.

## Results

Seven real nodes on `bin/testkit network` (`wan`), data on tmpfs, at raised priority on 4 cores of a shared machine with a load average of 30 to 75. Member 0 follows, and sends
from its own namespace, so its path to a standby has delay and loss. The others send 250/s together. Each figure is the slowest append around one fault, in ms; every receipt was checked against the log.
The versions are the rows of the tables below. Runs in which the four cores were saturated before any fault, with waits of seconds and refusals with and without hedging, are left out: three through the gateway at 2,500/s.

| Fault | Path, entries/s | Without hedging | With hedging | Version |
|---|---|---|---|---|
| Home node paused for 0.8 s | Library, 2,500 | 982, 1,013, 968, 1,190, 1,062 | 455, 420, 396, 426, 444 | Joined |
| | Library, 1,000 | 981, 1,061, 1,000, 960, 1,006 | 313, 324, 307, 384, 595 | Recurring |
| | Gateway, 1,000 | 1,244, 1,016, 1,078, 1,054, 1,066 | 352, 305, 375, 414, 430 | Recurring |
| | Gateway's spool, 1,000 | 1,036, 1,159, 1,017, 999, 1,015 | **706**, 439, 511, 352, 354 | Recurring |
| Home node killed | Library, 2,500 | 457, 2,335, 3,769, 3,499, 457 | 429, 427, 439, 493, 393 | Last delay |
| | Gateway, 1,000, at a load average of 200 | 671, 460, 568, 546, 562 | 501, 576, 363, 434, **683** | Joined |
| Leader paused, at a load average of 150 | Library, 1,000 | 974, 2,392 (member 0 led), 929 | 976, 935, 929 | Joined |

A kill causes no hedge, since the connection resets. The gain there is the standby's: no handshake, and a near node. Before three of the library's kills without it, and one on each path with it,
the home node was not ready again, so those figures show a member that sends through another node over TCP at 2% loss.
In the three leader pauses, the leader's own member hedged each time, and one other member once.

On 45 machines at 12,500/s, through the library, with the longest recent delay and nothing joined: 553, 453, **605** and **613** ms for a pause of 0.8 s, and 582 ms for a kill.
One untested explanation of the difference: a standby forwards only 136 KB for other members in its first round among 45 nodes, and 880 KB among 7.

`HedgingIT` pauses and kills real nodes under the library and both paths of the gateway, and compares the log with what was sent. It expects no hedge by other members when the leader pauses, and none when every disk is slow.

## When a bundle is late

| Expected delay | Pause of 0.8 s, library | Finding |
|---|---|---|
| That of the last receipt, times 1.5 | 518, 430, 365, 465, 404 at 2,500/s | 13 hedges without a failure in `narrow-links`, all while the processors were starved |
| The longest of the last 0.7 to 1.4 s, times 1.25 | 699, 1,076, 641, 573, 460 at 2,500/s; 1,235, 566, 446, 360, 401 at 1,000/s | 7 and 3 such hedges. But one slow receipt delayed the next hedge until the node had resumed |
| **Recurring: the least of three such periods' longest, times 1.25** | 468, 362, 427, 536, 406 at 2,500/s | Up to 2 hedges without a failure per run among the six other members, and 4 in a saturated run. Not run in `narrow-links` |

The machine's load differed between rows, so only the outliers mean something. **A starved machine still causes some hedges**, because its nodes do fall silent for hundreds of milliseconds. Only the budget bounds those.
While the links of `narrow-links` were saturated (16 members, 30 s), three runs had one hedge in all, in the first second.
All three violated P8 after the links healed (10.7, 13.9 and 13.3 s), as did one of two without hedging (7.4 and 16.0 s), and one run of each kind missed the throughput. The backlog drained as fast as the shared processors allowed, at a load average of 50 to 90.

## After the hedge

Nine pauses per row at 2,500/s. The time runs from the hedge to the receipts of the entries that were sent as the pause began; the hedge itself came 100 to 310 ms after that.

| Option | Median, ms | Range |
|---|---|---|
| Resend each bundle | 333 | 256 to 409 |
| **Join them up to 64 KiB**: fewer lookups in the log, and fewer checkpoints in the answers | 291 | 266 to 322 |
| Warm the standby's TCP window in advance, with two windows of saved bundles | 384 | 156 to 2,038 |
| Both | 270 | 200 to 435 |

The warm-up gave the best times and by far the worst, probably when a loss ended BBR's start-up at a low rate. It is the commit "Warm the standby connection with saved bundles, and join resent bundles", and its revert.

## A test that expected no hedge on a busy machine

`HedgingIT` failed in CI with one hedge by a follower's producer during a leader's pause. With three copies on six busy cores, three of five runs failed alike. Two defects of the test explain it:

- A descheduled follower is silent, and while receipts are late, some 40 ms suffice for a hedge. All 73 hedges in the first runs' logs had that reason or a real pause.
- The tests shared their producers. One that still avoided its home node could be using the leader, and rightly left it.

The failed assertion left the leader paused. Two later tests took a second of the four nodes down and got no receipt, as they must.

| Option | Verdict |
|---|---|
| Hedge only if the standby has a newer checkpoint | Not built. A shard with one producer adds none until its idle block, so that hedge would come up to 750 ms later. And a follower can be descheduled after the election too |
| A longer silence, only in the test | Not built. It would hide a node that answers no status request during a sync or an election |
| **New producers, at home before the fault, and up to ten trials of which one must have no hedge** | Chosen. Scheduling only adds hedges. It misses a defect that causes hedges only sometimes; `HedgingTest` checks the decision in single trials |

An independent tester (a model) found those trials less strict: a defect that hedges in 70% of them would pass 97% of the time. They were replaced by one trial in which every hedge needs evidence.
A monitor requests each home node's status every 5 ms, and a hedge fails the test unless that node was then silent for 35 ms. The node must also not be blocked for half of the trial. Both tests run alone, since on starved cores nodes were that silent for up to 92% of the time.

| Evidence | A client that hedges whenever its standby is available | The real client, five copies on six cores |
|---|---|---|
| A silence at any time of the trial | Failed 1 of 2 runs | Not run |
| **A silence within 50 ms of the hedge** | Failed 4 of 4 | Passed 16 of 16, with two hedges |
