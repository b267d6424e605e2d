# A backlog delays new appends on narrow links

**Open.** **Found by** an independent tester (a model), as a wait of 21.9 s after a restart. A developer (a model) reproduced it on real processes: all links have 30 Mbit/s,
and all nodes are killed and started again after 12 s. Nodes and clients shared four cores of a busy machine, so each outage lasted about 20 s.

| Members | Busiest client, entries a second | Wait of its first new append | Its longest time without a receipt |
|---|---|---|---|
| 4 | 420 | 19.6 s | 3.5 s |
| 4, traced | 420 | About 15 s | |
| 7, with 2% loss | 280 | 19.7 s | 4.6 s |

The lightest client waited under 6 s. With seven members, some new entries of the second busiest reached its timeout of 6 s.

## Cause

A producer's entries are saved in call order, so a new one follows the backlog, which was about 8 MB in the traced run.

| Seconds after the first receipt | Saved for this client | Limited by |
|---|---|---|
| 0 to 4 | Under 0.2 MB/s | The shard: the client had 4 MB outstanding. Cold processes and the first congestion are likely causes, and were not traced |
| 4 to 8 | About 0.8 MB/s | The shard |
| 8 to 20 | About 1.1 MB/s | The links, and at times the send window. It swings between 0.1 and 1.7 MB, because late receipts drain it |

## Why it stays open

The links carry about 1.7 MB/s of entries, so this backlog needs at least 5 s, and one of 17 MB needs over 10 s with any protocol that keeps the order. A client's default
buffer holds about that much. Only dropping or overtaking older entries would bound the wait, and both break other promises.

The factor of three above that bound may be reducible. A window that does not drain was tried in the model for [another bug](delayed-leader-stalls-a-busy-client.md#rejected-options), where it lengthened
the queue under overload. It could gain only in the last phase. There was no time to trace the first.

## Test

`SendWindowTest.newEntryIsSavedInTimeAfterAnOutageOnNarrowLinks` is an expected failure. It shows the bound, for an outage of 30 s and a shard that saves 1.2 MB/s, and not the slow start.
