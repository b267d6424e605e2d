# The node process

**Problem.** The replica is a single-threaded state machine. It needs sockets, a disk and timers around it, in a process small
enough that 540 fit on one machine, and a failure of any of them must never make it sign something wrong.

The choices below were made by reasoning and are held by `NodeIT`, `CrossShardIT` and `ClusterCommandIT`. The rejected options were
not built, so there are no numbers for them.

## Threads

The replica runs on the transport's event loop, so a vote goes from the socket to the state machine and back with no thread hop. With one
core, `compute` tasks are queued on that loop too. With more they go to a pool, whose threads end when idle. The launcher divides the
machine's cores with `-XX:ActiveProcessorCount`, which also sizes the collector, the compiler and Netty; a setting in node.toml would
have sized only our own pools.

## Failures

| Option after a failed write | Verdict |
|---|---|
| Exit, and let a supervisor restart the process | Simple, but a node with a full disk could not say why it is down |
| Retry the write | Unsafe: after a failed sync the kernel may have dropped the dirty pages |
| Discard the replica and start another from the disk, with a new boot id | Chosen. It is the recovery path of every start, so it adds no protocol state |

An unexpected exception in the replica takes the same path. Catching it and continuing would keep a half-updated state machine voting.
The cost is that a bug which a peer can trigger becomes a restart of about 3 s; `replica_failures_total{cause="internal"}` shows it.

## Between shards

The first plan had each leader poll the other shards through the client protocol, and each node keep a file of evidence with
acknowledgements. Both were dropped. The replica already keeps evidence in its vote state, and a sibling's certified header already
says which bans and which epoch its log holds, so the header is the acknowledgement and the relay stores nothing.

A leader knows other shards only through its own member's nodes, so one dead sibling would have stopped the anchors of that shard.
Followers therefore anchor too, staggered by their distance from the leader, so that normally none does.

## Identifying a process

A process id alone is reused. Its start time is derived from the boot time, which moves when the clock is set. A lock held by the node
leaves a window between the fork and the lock. The launcher puts a random marker on the command line, and signals a process only if it
has the recorded id and marker. A copied directory has both, so the file also names its directory.
