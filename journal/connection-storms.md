# Thousands of producers that connect at once

## Problem

2,800 producers that started together saved almost nothing. In a shard of four members, the idle standby connections of 800 producers also locked their member's readers out.

A new producer makes about 30 handshakes in a shard of 45: one to its home node, 15 to find the end of its sequence, and up to 15 to choose a standby. All producers of a process began them together,
so each advanced slowly. The node closed the oldest of its 512 pending ones, the timers of every query added further nodes, and the failures were repeated every 250 ms.

## Decision

| Change | Why |
|---|---|
| An event loop starts a query or a race of dials only below 32 dials in progress (`DialLimiter`) | What has begun is not limited, so it ends before its timers widen it. A limit on single dials would have let the timers run in the queue |
| A dial counts for at most 250 ms | Otherwise 32 handshakes with a paused node would stop the process for their 15 s |
| The delay between dials is random, a quarter of the outage, and at most 1 s (`Backoff`) | Separate processes share no limiter. Doubling would delay a short outage as much as a long one, and 2 s seemed too much of P8's 10 |
| During an outage a race starts with one node instead of three | The nearest of three is no likelier to be available |
| A node evicts the oldest handshake of the host that has the most | A flood from one host then evicts no peer |
| A certificate's signature is checked once per process | It was checked two or three times per handshake, on each side |
| Another member may hold 11,264 connections divided by the other owners, within 256 to 1,280 | 45 members keep their 256, and the total does not grow. Four members have room for the standbys of all 1,024 producers |

Evicting idle standbys was rejected by argument: they would dial again and evict each other, and a node cannot tell one from a reader without a new message.

## Result

One process with two event loops ran the producers, and each appended one entry every 10 s. It shared four cores with the nodes, on a machine with a load average of 75 to 110, so the times are long. One run each.
The changes were measured only together. The restart stops all nodes for 13 s, and is timed from their launch.

| Members, producers | Build | Until 99% had a receipt | After the restart | Failed appends |
|---|---|---|---|---|
| 4, 2,800 | 71dec37a | Never: 1,844 after 95 s | 80 s | 11,408 |
| 4, 2,800 | This one | 26 s | 14 s | 0 |
| 7, 5,040 | This one | 98.7% after 55 s, and no more by 95 s | 35 s | 9,346 |
| 7, 5,040 | This one, again, at a load average of 57 to 76 | 38 s | 33 s | 2,574 |

**5,040 producers miss the goal of 99% within 30 s here.** In the last run, every failed append timed out during the outage or the recovery from it.

## Left

1. In the first run of 5,040, 63 producers had no receipt for 40 s after the others. The cause is unknown, and the second run did not repeat it.
2. No run had 45 members, or producers in separate processes, which only the backoff protects.
3. Producers of one process could share their connections for queries, which would remove half of the handshakes.
