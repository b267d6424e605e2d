# A node's limits add up to more than its heap

Open. It comes from the project's own records ([processor-options.md](processor-options.md)). No node was seen to exhaust its heap this way.

Each queue bounds one member, but nothing bounds their sum. With 45 members, from the source, in MiB:

| Queue | Shared | Per other member | 14 members | All 44 |
|---|---|---|---|---|
| Incomplete frames of clients | 64 | 8 | 176 | 416 |
| Appends outside the replica | 32 | 4 | 88 | 208 |
| Undecoded long messages | | 4 | 56 | 176 |
| Deferred messages of peers | | 2 | 28 | 88 |
| Control and chunk queues to peers | 96 | 2 | 124 | 184 |
| Unsent responses | 64 | | 64 | 64 |
| Sum | 256 | 20 | 536 | 1,136 |

That exceeds the heap of 1,024 before the incomplete frames of nodes (90), the leader's pool (128), the other queues of consensus, and blocks.
`HeapLimitTest`, which is expected to fail, computes the table's sum.

The first limit is reachable. In one run, a single node of a 45-member cluster, with no peers running, had 11 MiB of live heap when idle. It had 125 MiB
while the clients of 14 members each held eight incomplete frames of 1 MiB, and 430 MiB while those of all 45 held their limit. It kept running. The
other queues need a running shard and lying peers, and were not filled.

| Option | Why not |
|---|---|
| A larger heap | It breaks the memory figure of docs/sizing.md, and moves the failure to the machine, with every shard's node on it |
| Smaller shares for clients | Not built. The first two rows are 624 MiB; the rest and the queues of consensus still come near the heap |
| One budget, with a small reserve per member, from which every queue takes its bytes | The likely fix; not built. The censorship and escalation windows assume their full size at every honest node, so it is a change of the protocol |
