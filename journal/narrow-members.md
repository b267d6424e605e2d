# Members with narrow links

## Problem

A member with 1 Gbit/s for twelve shards has 83 Mbit/s for each node. At 5,000 entries a second a node sends and receives about 86 Mbit/s, so ten such members overflowed their queues.

Simulator, 45 members, one seed each; p50 / p99 in ms over all members, the narrow ones included.

```sh
bin/testkit sweep --members 45 --variant followers --narrow-count 10 --link 83 --wide-link 1000 --rate 5000 --seconds 7 --no-recovery [--fault FOLLOWERS_CRASH]
```

## While the quorum does not need them

| Option | Latency | Dropped packets | Cost of a false claim |
|---|---|---|---|
| Before | 190 / 471, and rising | 13,185 | |
| Blocks 62 ms apart while over three peers claim a saturated link | 186 / 347 | 156 | 12 to 37 ms for everyone |
| **Every eighth chunk from or to a saturated link is omitted** | **164 / 279** | **0** | 14 liars take under two of a node's ten spare chunks |
| Both | 181 / 293 | 0 | Both |

The omission needs no new message: heartbeats already say whether the sender is saturated. It also relieves the downlink, which a narrow member's own restraint cannot. With two narrow members the latency is 140 / 216.
It applies only while a quorum of peers has no pacing limit. Judging by claims of saturation, which come and go, switched it on at times when all of 25 members were narrow, and cost the light members their p99 in 2 of 8 seeds.

Not built: narrow members relay nothing, and `k` counts only the others. Their downlinks would carry as much as before, and 14 false claims would add over a third to everyone's bytes.

## When it needs them all

With 14 others down, the shard saved only 4,000 entries a second. The guess was the sawtooth of the narrow nodes' pacing rates. The cause was simpler: the leader computed a block's time on a link for 44 recipients, although 30 were left.
With the right count it carries the load, at 283 / 533, and about 275 / 370 after the first two seconds.

## Repeated chunks on TCP

Four members on 25 Mbit/s with a queue of 20 ms sometimes fell to half of their capacity for seconds, without any loss. Their chunks exceed a burst and go over TCP. A late one was requested and sent again, queued behind the first, and made the next one late.
Such chunks are no longer repeated. Of 24 seeds, the worst throughput rose from 54 to 83% of the capacity.

Three of the 24 still miss the light member's p99: it is the follower that the quorum does not need, and its TCP streams starve behind the datagrams' queue. Leaving stragglers a third of the time instead of a fifth, and counting them from a lag of 50 ms, passed 20 of 24 seeds.

## Which rules a shard needs

Each rule was removed alone from 35 random cases of 4 to 10 members on 25 to 200 Mbit/s.

| Rule | Without it | |
|---|---|---|
| The leader estimates the queue in its TCP sockets from late blocks | Two cases changed, by noise | Deleted |
| It repeats chunks after heavy loss, and is asked last for slow repairs (removed together) | Two handovers became elections | Kept |
| Blocks are coded at the onset of a load | One handover became an election; some throughputs rose | Kept |

## Shares of a common link, and stragglers

| Problem | Change | Result |
|---|---|---|
| Liars that flood requests lag, so `k` falls, and the leader still counted them as recipients of the longer chunks | It counts only the peers that get chunks | They leave 70% of a saturated shard instead of 60%, the mean of eight seeds |
| One of three shards on a link lost its share at the onset, and regained it in steps of 40 bytes per ms | A step is at least 60 | 10 of 10 seeds keep the light members' p99, against 7. Half again as large a step everywhere did the same, but tripled the drops with 25 members |
| A narrow follower that the quorum does not need got time only once it lagged by 250 ms | It gets a third of the link's time from a lag of 50 ms, and stragglers together count as one recipient | 20 of 20 seeds, for 2% of the throughput. A quarter passed 16, and 18 with that count; a larger allowance for repairs changed nothing. With 25 members some peer is always behind, and a third cost too much (78% of the capacity), so the share falls to a sixth with 45 |

Sending chunks of up to 16 ms as datagrams ended the starved TCP streams, but lowered every seed to 66 to 76% of the capacity.

## Left, in order

1. With four members on shallow queues, the follower that the quorum does not need still falls behind for seconds in about one seed of eight. It could fetch its gap in paced datagrams.
2. Ten narrow members were not run as real processes.
