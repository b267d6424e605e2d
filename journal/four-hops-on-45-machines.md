# Four hops and cheaper blocks, on 45 machines

## Question

What do a node's processor time and an append's latency come to at 12,500 entries a second, against 71dec37a, when nodes do not compete for cores?

One 32-core machine cannot answer. Both builds saturate it at that rate, and then lengthen their block intervals by different amounts: both took 0.53 core per node,
71dec37a with about half as many blocks. The smallest cluster that answers is one shard with a machine per node.
