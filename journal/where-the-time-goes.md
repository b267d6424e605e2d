# Where the time goes at full size

## Question

With all 540 nodes at 150,000 entries a second on lossy links, how much of an append's latency is propagation, computing, disk, and waiting for other nodes, and which nodes are last?
What changes at twice that load? One 32-core machine cannot answer: a single shard at its share of that load saturates it.
