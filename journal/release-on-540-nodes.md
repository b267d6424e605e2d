# The release on 540 nodes

## Questions

1. Do twelve shards of 45 nodes carry 150,000 entries a second together for five minutes on lossy links while they code their history, and then 300,000 for a minute?
2. At that peak, how long does a connected member wait when all leaders die, a site is cut off, 14 members lose power, every node restarts in turn, and a member joins?

One 32-core machine cannot answer them: a single shard with coding saturates it, and twelve shards of seven members did at a small part of the rate. The smallest cluster that answers is
[the last run's](where-the-time-goes.md), 180 machines of six cores with three nodes each, and four more for the newcomer. An MTU of 1500 would need a machine for each node, since a link then carries a few hundred Mbit/s.
