# A starved member, and the onset of an overload

**Problem.** On 45 machines, a member whose machine lost 2.4 of its 4 cores saved 448 of 1,312 entries a second, and the rest was refused, although its shard was healthy. Under overload, answers took up to 9.2 s.

## Two causes

Seven real nodes on the `wan` profile; the member sends 1,300 entries a second from its own namespace. The machine was shared, at a load average of 60 to 120. Which cause the run on 45 machines had is not known. Its node sent almost nothing, which fits the second.

**The client's window collapsed.** The member's node and generator were stopped together for random times. After late receipts the window stops sending and drains, and its limit was capped by twice the outstanding bytes, so it followed them down: from 4,714 to 46 KB
after one receipt of about a second. It then needed six round trips, and the next pause came sooner. The admission limit took that rate for the shard's.

The limit is now what the best rate of the last one to two target delays delivers in the target delay.

| Case | Before | After |
|---|---|---|
| Stopped for 200 to 600 ms, running for 75 to 225; slowest answer in three alternating runs of 14 s | 2.6 s with 2,887 refused; 1.1 s; 1.5 s | 1.5, 1.7 and 1.8 s, none refused |
| `SendWindowModel`, pauses of up to 1 s, latency 200 and 400 ms; longest wait | 4.6 and 8.3 s | 1.6 and 2.4 s |
| The same, pauses of up to 1.5 s | 21.9 s | 4.6 s |

The two good runs before were faster than those after, probably because the idle window was larger.

**The node's pacing rate collapsed.** With a quarter of its outgoing datagrams dropped, the node's congestion controller fell to 450 to 600 KB/s, and its bundles for the leader queued for up to 1.4 s. Its checkpoints stayed current and it gave receipts,
so no rule of the client left it. A late producer now asks its node, and hedges if that says its bundles queue for a link with under half of its peers' rate.

| Datagrams dropped for 15 s | Before | After |
|---|---|---|
| 25% | 724 saved a second, 7,544 refused, 3.2 s | None refused in two runs: 0.8 s, and 2.9 s while 45 other nodes overloaded the same cores |
| 50% | 1,053 a second, 3,142 refused | One run, beside those 45 nodes: 12,369 refused and 3.8 s, although the client left |

| Rejected | Why |
|---|---|
| The node refuses as `UNAVAILABLE`, which old clients would follow too | A bulk producer on narrow links would make one node after the other refuse, until none is left |
| Ask the standby whether the shard is overloaded | A bulk producer is always late, and would leave its home node. So would the victim of a throttling leader, whose node must complain |
| Try another node whenever entries are refused | Under a real overload every busy member would resend its window at once |

**Wrong guess:** that the forwarder's window throttles, since it opens only at its own node's checkpoints. In the traces it held back at most a few bundles.

## Other changes of failover

- A producer hedges whatever it has outstanding. A new node gets 2 MiB before its first receipt.
- A node that causes another hedge is avoided twice as long. Before, the client returned to a starved node every 2 s, until its budget was spent.
- A node that answers a probe as unavailable is left at once. In a split, the near standby is usually on the same side, and a late window sends nothing that either could refuse. The gain was not measured.

## The onset of an overload

A signed entry cannot be refused, so the window at the onset decides: 2 MiB at a share of 400 KB/s are 5 s. The idle window is now 700 KB/s times the target delay, about 570 KB, or twice its recent use. In the model that takes the longest
wait at the onset from 5.6 to 6.3 s down to 1.6 to 2.5 s. A bulk append reaches its full rate about 0.3 s later.

45 nodes on 23 cores beside other work, loopback, tmpfs: 8,000 entries a second for 28 s, then 90,000 for 10 s. One run each, with no election, and every receipt in the log.

| An unsent entry is refused if its receipt would take over | Saved a second in the overload | Slowest answer | Members over 3 s | Highest RSS, MiB |
|---|---|---|---|---|
| 2 s | 37,000 | 3.4 s | 2 | 674 |
| 1.5 s | 36,700 | 4.3 s | 8 | 591 |
| 1.5 s, and probes whatever the hedge budget | 34,000 | 3.7 s | 5 | 528 |

**The three seconds are still missed,** and the rows differ in the machine's load and in other changes, so they do not rank the deadlines. The first second was within 3 s in all three. The second run's log shows many nodes that fell behind the quorum on these shared
cores, and clients that moved from one to the next. In the two runs that recorded it, the highest RSS was a follower's, and the leader had 490 and 492 MiB. The best rate without overload was not measured beside them.

What failed in the model: a rate that is remembered twice as long (a shared queue of two producers grew to 5 s at once), and a limit that jumps to the delivered rate instead of doubling (a rising latency cost 12 s instead of 9).

## The backlog on narrow links is a limit

A producer's entries are saved in call order, so a new one follows all `B` bytes of its backlog, and waits at least `B` over its member's share of the shard's rate. Only dropping or overtaking would bound that. `B` is at most the client's buffer, or a gateway's whole spool.
A second developer (a model) checked this argument. In the model, the backlog drains at 96% of the share, and did at 93%. The [runs on real processes](backlog-delays-new-appends-on-narrow-links.md) were not repeated.

## Connection storms: no gain

Light producers no longer dial a standby, and none dials one while its event loop has a backlog of dials. 5,040 producers in one process and seven nodes, on four busy cores for each run, with only the first of these changes: 99% were back after 51 and 52 s, against 42 and 42 s
without it. The nodes alone needed 16 to 25 s of that to start. **The goal of 30 s is missed.** Both builds also made one more handshake for each late producer, to ask for its node's load, which a light producer no longer does.

Three runs with all changes, beside work at a higher priority, were worse after the restart: 60 s, 92% after 60 s, and 19% after 50 s. In the last, the producers' process got under half a core. The first two started in 39 and 36 s without a failed append.
So these runs neither show a gain nor rule out a regression.

## Left, in order

1. Repeat the connection storm on idle cores, beside 88b972a4, and the overload on separate machines. A standby is chosen by its round trip, and should also be current.
2. Several producers of one member take their shared queue for latency: 4.6 s with two and 8 s with ten in the model, where it was 2.0 and 6.4 s. The model has one queue, and the leader takes turns, so real processes may do better.
3. A gateway's spool cannot refuse what it has stored in the first 1.5 s of an overload.
4. Find out why a node's pacing rate falls so far under loss that its sending does not cause.
5. On 45 machines at peak, a stall of 3 to 4 s was followed by 2,420 refusals. The stall probably counts as the first of the admission limit's three periods; that was not traced.
