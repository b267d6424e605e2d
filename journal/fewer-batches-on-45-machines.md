# Fewer batches, coding and failures, on 45 machines

## Questions

1. What do a node's processor time and an append's latency come to at 12,500 entries a second, against 71dec37a, under the same leader?
2. How much does coding history beside that load raise the p99?
3. How long does the slowest append wait through each failure at that load, and what happens at over twice the capacity?

One 32-core machine cannot answer them. 45 nodes keep it nearly busy at that rate, so the coder, a restarted node's compiler or a backlog saturates it: coding
more than doubled the p99 there, and the failure benchmark had to run at 5,000 a second. The smallest cluster that answers is one shard with a machine per node.
