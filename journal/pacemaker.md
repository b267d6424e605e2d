# One timeout function

All figures are from the simulator on the wide-area profile, with 45 members unless stated, one seed each.

## Problem

At 3c921f4 a timeout had a fixed base, a stretch from the vote time, a doubling, a "stalled run" with shorter deadlines, and a "bare quorum" with longer ones. The stretch was
measured on commits, so it stopped moving exactly when nothing committed. Two failed terms then shortened the deadlines of a shard that was merely congested, which is one
cause of the collapse in congestion-control.md. A leader could also earn excuses by its own behavior: one that delayed its blocks by 330 ms looked "saturated", and held a shard
at 13% of its load for good.

## Design

`timeout = slack + hops x hop + transfer`. Heartbeats measure the hop whether or not anything commits, at the (q - 1)th best peer. A slow node that the quorum needs
therefore lengthens it by itself, and the bare-quorum mode went away without a replacement. The transfer time comes from the followers' pacing rates and sync times,
not from the throughput, which the leader chooses.

## The slack across failed terms

| Rule | 14 leaders that stall before the election | After their second block | Problem |
|---|---|---|---|
| 640 ms less half of all wasted time | 5.5 s | 10.5 s | After one failure an honest candidate had 120 ms, too little to fetch a lock |
| The first term of a run is free | | | The term in which a cluster starts used up the free one |
| The first 1,280 ms are free | 6.4 s | 11.8 s | |
| 720 ms, and the first 720 ms are free | 6.3 s | 12.5 s | Over P8 |
| The same; idle blocks at a quarter of the term's age; inclusion in two turnarounds instead of three | 6.3 s | Over 10 s | The 14th faulty leader got the doubled slack |
| The same; doubling after `f + 1` failures instead of `f` (kept) | 5.0 s | 9.1 s | |

Doubling after `f` failures was meant to protect the first honest leader. Any other failed term moves that gift to a faulty one. That was
still so at `f + 1`: with two of five other seeds, two failed terms at start-up gave the last faulty leader 1,440 ms, and P8 failed. The slack now rises in steps from 360 ms,
and five seeds, those two included, take 9.1 to 9.3 s, and 8.7 to 9.8 s with censors.

The delay that the faulty leaders add to their election and blocks was searched: 40, 70, 100, 120 and 150 ms gave 8.1, 8.5, 8.8, 9.1 and 9.1 s. Fourteen censors in a row cost
9.2 s. The simulator's P8 check therefore lost its allowance of 2 s per faulty member. The margin is under a second, and depends on the sites of the candidates.

## Slow leaders

Once faulty nodes stopped resigning, the second of two leaders that send everything 750 ms late stayed for over a minute, because verdicts are a minute apart. A node now
suspects a leader that it finds slow in two scoring windows in a row. That took the throttling leader from 9.5 s (by verdict) to 3.4 s. The turnaround at first included the idle
interval, and the 750 ms leader stayed just below it. Without it that leader is deposed, and the throttling one goes after 2.7 s.

Not built: suspecting on other members' escalations. Fourteen faulty members and a few honest ones on narrow links could then depose an honest leader. So a leader that serves
enough honest members well can still hold the others to escalations.

## Failover

With 16 members under load, the longest append took 255 ms through a killed leader, whose closed connections are suspicion enough, and 850 ms through a silent one.
A redial is not awaited: only the lower-numbered node of a pair dials, and a quorum must suspect in any case. The silence rule first applied to idle shards too. There it deposed
leaders whose messages were merely 750 ms late, with no append waiting, so it now applies only while blocks with entries follow each other closely.

## Wrong guesses

- The tracker first measured lag on the health clock, with a hop that included the node's own sync time. A node with a stalled disk then never found itself lagging.
- Heights claimed in a status first counted toward scores. Fourteen members that sent nothing else stayed eligible.
- `floodingLiarsMakeHonestNodesAskForParityOnVotes` stopped triggering: no certificate was missed. The likely reason, not confirmed, is that replayed statuses used to make the
  flooders look lagging, which slowed the blocks enough for their junk votes to displace most real ones. The test now also drops their real votes.
