# The release on 540 nodes

## Questions

1. Do twelve shards of 45 nodes carry 150,000 entries a second together for five minutes on lossy links while they code their history, and then 300,000 for a minute?
2. At that peak, how long does a connected member wait when all leaders die, a site is cut off, 14 members lose power, every node restarts in turn, and a member joins?

One 32-core machine cannot answer them: a single shard with coding saturates it, and twelve shards of seven members did at a small part of the rate. The smallest cluster that answers is
[the last run's](where-the-time-goes.md), 180 machines of six cores with three nodes each, and four more for the newcomer. An MTU of 1500 would need a machine for each node, since a link then carries a few hundred Mbit/s.

## Method

[docs/performance.md](../docs/performance.md#540-nodes) has the figures. The machines were held for 36 minutes, about 700 core-hours, which is half more than planned because of the repeat below.

- Commit 9c554f9d. The run with power losses also had the JVM option `Tier2ProfileDelayFactor`.
- Of 204 machines, the 20 slowest in an 8 s test were dropped, and the fastest of each site went to its busiest members. **That choice was worth little:** one machine of the third-busiest member was among the three worst 20 minutes later.
  Other tenants took 0.5 to 0.6 core of the median machine, over one core of 27 to 38 machines, and at some moments over four.
- The first cluster coded history after 20 s, and ran in this order: 300 s at the peak, 60 s at twice that, a new member and a restart of every node, and the peak again.
  One node of each shard kept full copies, so that the 144.6 million receipts could be checked in 100 s.
- The second cluster had no coding, and its 14 members' data lay on a disk that drops unsynced writes. Its 20.5 million receipts were in the log too.
  The generators of those 14 ended 4 s before the power loss, so that their receipts survived; one of them gave no result, and three that started afterwards were late.

## What went wrong in the test

**Generators that never started:** 12 of 180 in the first stage and 21 in the third, which is why those offered 144,600 and 135,800 entries a second. A first repeat was abandoned for the same reason, and its receipts were not checked.
Each generator connected to all twelve shards, although it sent to three. All 27 that timed out did so on a shard that they did not send to. The four generators of a member also shared one credential and, on cloned machines, one producer id.
The first guess was that the test network sets up idle links slowly. But most of those clients had got refusals, so they were connected. Differing answers about the shared producer are the likelier cause, which is not proven.
`bench --shards` now connects only to its own shards, and all 180 started in each later stage.

The start of the next stage's generators also fell into the first stage's last 30 s. It coincided with a p99 of 2.2 s and the only election of that cluster, whose leader's machine was starved.

## What the run showed

1. **The median is set by the protocol, and the tail by the slowest machines.** The p50 is that of one shard alone. In the repeat, one machine that lost 2.5 cores on average had 22,093 of the 38,161 refusals.
2. **Nodes no longer stay behind.** In the samples that were read, none lagged by over 50 blocks in the first two stages; with 71dec37a, 26 were seconds to minutes behind for most of a minute. That run's machines were not chosen and lost a little more.
   Nine members that had been cut off for 15 s were within 20 blocks 3 s after the network healed.
3. **Coding kept up** at the peak: a node's data directory held under 1 GB after four minutes.
4. **A stall of a second becomes a refusal.** The admission limit refuses a busy member's entries after about 1.1 s of waiting, so that an overload gets its answer within 3 s. A caller that retries loses nothing, but the benchmark does not retry.
5. **With 14 members down, the quorum needs every machine,** and in the four shards that were read, one of the 31 was losing 3.5 cores or more at nearly every sample. They cut 10 blocks a second instead of 25, and the p50 doubled.
   Most refusals came while the 14 caught up; the samples cannot separate that cost from the starvation. 15 s after their restart, at most four per shard were ready.

## Left

- A run on dedicated machines, which alone can show the tail that members would see, and at an MTU of 1500.
- An admission limit that tells a short stall from an overload.
- A client's connect timeout is a fixed second, so it cannot use a path with a longer round trip.
