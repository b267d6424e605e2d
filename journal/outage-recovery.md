# Clients after an outage

## Problem

After a restart of two shards of 45 on one machine, the second shard served again 7 to 8 s after its 31st node listened, but members waited 18 to 23 s until a newly sent append was saved.
The first explanation was the minute's backlog. The history showed more: many members got no receipt at all for 10 to 17 s after the shard's first one.

## Method

`bin/testkit faults testkit/schedules/equivocation.txt --shards 2`, and a shorter schedule with only its `kill all` and `start all`: 90 nodes and the clients on 32 cores, at 1,000 entries a second.
A temporary build logged each connection that a client took or left. Times count from when the 31st node of the second shard listened, while the last 14 JVMs still start.

## Causes

| Cause | Change |
|---|---|
| A client took any node that completed a handshake, sent its whole window of up to 4 MiB, was refused, and dialed three more, up to four times a second. The few nodes that listened got all of that | After two failures in a row it asks for the node's status first, and polls one node for up to 1.2 s before it dials again |
| Each of those connections let it sign one more small bundle. Signed entries must enter the log even after their timeout, ahead of every new one | The same: without an available node nothing is signed |
| A client closed a stalled connection and then dialed. That took 2 to 3 s on the busy machine, in which no node had its bundles. It left 67 nodes that way in 25 s | It dials first, and stays if the receipts arrive meanwhile |

## Results

Each row is one run. The time that the 90 JVMs took to start shows how busy the machine was, so compare rows in which it is similar.

| Schedule | Client | Start of all nodes, s | The shard's first receipt, s | Wait of the median and the slowest member, s | Entries that timed out: signed, unsigned |
|---|---|---|---|---|---|
| Short | Before | 96 | 6.3 | 12.4, 21.6 | 18,088, 7,169 |
| Short | Status first | 72 | 5.5 | 11.6, 18.9 | 4,716, 12,936 |
| Short | **That, and dial first** | 83 | 6.0 | 8.8, 14.9 | 3,332, 14,221 |
| Full | Before | 95 | 10.6 | 17.6, 26.5 | 15,564, 13,655 |
| Full | Before | 61 | 6.7 | 11.0, 16.5 | 12,685, 0 |
| Full | **Both changes** | 62 | 4.6 | 6.9, 9.9 | 2,024, 6,685 |

Asking for the status clearly cuts the signed backlog, but its gain in time is within the noise. Dialing first was not measured without it. The entries that now stay unsigned fail as "not saved", so their
callers can retry them without a duplicate; before, they entered the log late and without a receipt.

In the first shard, whose outage is under 30 s, the slowest member waited 4.5 to 7.2 s before, 9.7 s with only the first change, and 3.5 and 5.8 s with both.
In the first full run the old client also violated P8 before any restart, at the cold start (11.2 s), and so did the run with only the first change (11.0 s). The two runs with both changes did not, nor did the other two of the old client.

**The busiest members can still wait over 10 s on a starved machine.** The shard needs 5 to 6 s for its first receipt, and then 5 to 9 s for the 30 s of entries that precede a new one.

## Options not taken

- **Holding several connections and polling them all** needs fewer handshakes, but a new rule for avoided nodes, so that a liar that answers fastest does not always win.
- **Sending new entries ahead of the backlog** would break call order.
- **A class cache for nodes** saves 4% of their first 15 s ([jvm-options.md](jvm-options.md#class-caches)).

Two-core hosts with a gateway were not measured again.

## Polling was a regression

The fault schedules showed it. After a long outage that ended in a 31/14 split, a client polled each node of the minority for 1.2 s before it tried another, and near nodes win the race to connect.
A client now asks each node once. The slowest member's wait on 45 nodes, one run each:

| | Before both changes | With polling | Asking once |
|---|---|---|---|
| 23/22, then 31/14 | 3.7, 3.9 s | 6.9 s | 3.7 s |
| 14 cut off, and the leader restarted | 4.1 s | 6.5 s | 3.9 s |

The table under Results was measured with polling, and its waits were not measured again.
