# Admission by drain time

**Problem.** With 60,000 entries a second offered to a shard that carried 40,000, the busiest members waited 16 to 19 s. On 540 nodes a member whose machine was slow built up a backlog of 15 s.

## Where the entries waited

In the client. The send window and the forwarder already hold only about a second each. The rest waited unsigned in a buffer of 16 MiB, whose size had nothing to do with the rate:
at a fair share of 770 entries a second it is 17 s.

The slow machine's backlog was **not reproduced,** so its cause is only argued. The forwarder's window is its initial size plus one period of its rate, and opens at its own node's checkpoints. If those take a time L
above the period, the rate converges to the initial size over L minus the period. The client's window then follows, and it never left such a node, which kept giving receipts. Now it asks the standby for its checkpoint, and its own
node 300 ms later, and leaves if that is still behind twice in a row. With one of seven nodes stopped for 95 ms of every 100, at 5,000 entries a second, that node's member had a p99 of 1,060 ms and a slowest append of 1,228 on 71dec37a, and 354 and 505 ms
now. That is one run each, with all other changes since.

## Options

| Option | Verdict |
|---|---|
| A smaller buffer | Any fixed size refuses bursts and the backlog of a leader change, or is too large for a slow share. Not built |
| Refuse when the oldest entry is late | An outage then turns late receipts into refusals. Not built |
| The node refuses | It does already, but the client retries for its caller, and a signed entry can never be withdrawn |
| **Limit the buffer once arrivals have exceeded receipts in three periods of 500 ms** | Chosen. Only a receipt ends a period, so an outage is one period, and a draining backlog is none |

The limit is what is sent plus one second of receipts. A limit on the whole queue would starve the window of a shard whose latency exceeds it. Entries that were admitted before the limit began are refused at 2.5 s, unless their caller
asked to wait longer, so a program that calls the blocking `append` still loses nothing. The gateway's HTTP spool has the same limit, but cannot refuse what it has stored.

## Results

Seven nodes whose links share 500 Mbit/s, on 4 shared cores; 12,000 a second offered for 20 s.

| Build | Saved a second | The busiest member |
|---|---|---|
| 71dec37a | 5,144 | p50 26 s |
| The limit alone | 5,111 | 81% refused; the time was not recorded |
| With the rules below, beside more other work | 4,858 | 82% refused. The slowest receipt or refusal of any member took 2.9 s |

A run through the gateway was inconclusive: its 2,048 HTTP connections crossed the limited link too, and it saved 533 a second.

45 nodes on 23 cores, beside other work at a load average of 70 to 137, one run each:

| Build | Cold start at 12,500/s | Overload |
|---|---|---|
| The limit alone | 18,029 and, in another run, 30,868 refused | 40,000/s: 28,339 saved, slowest answer 3.1 s. 70,000/s: 30,459 saved, 6.5 s |
| With the warm-up rule, and a window of 2 MiB | None refused; p99 5.8 s | 70,000/s: 25,883 saved and 9.2 s, but two nodes were stopped for heap dumps meanwhile |

## What went wrong

- **A cold shard is overloaded,** for its first seconds, and nothing that the client sees tells that from a lasting overload. So a node now reports how much of its first 20 s of load remain, and a late producer asks once. The price is that
  an overload in those 20 s waits as it did before.
- **The window is a queue too.** The 6.5 s were the busiest member's initial 4 MiB at a share of 817 entries a second. It is now 2 MiB. Less would cost round trips after each leader change.
- A first version began the limit at a wait of 1 s, and refused a closed loop of 2,048 connections on starved cores. It now tolerates 2 s.
- At 100,000 a second the load generator fell 16 s behind its plan. Each refusal had two stack traces; without them it was 0.5 s behind at 70,000.
- **Memory is not the queues.** In overload the nodes had 530 to 1,468 MiB resident, of which 50 and 80 MB were live in the median and the largest. The rest was heap that G1 had committed.

## Stalled readers

Small pages did not bound the memory, because a page has at least one entry: 2,750 readers each got 290 KB, lost their connections to the response budget, and left the pages in the old generation.
A page now reserves its worst case, and beyond 32 MiB a member that holds pages waits, so only its own readers suffer.

## The load generator

One member's generator at 330 entries a second beside 45 nodes, from its 20th to its 32nd second, took 0.80 CPU-seconds per 1,000. **58% of that was the JIT compiler.** In one later run, with the faster signature checks, generators of neighbouring members took 0.24 core with the
default thresholds, 0.19 with those of the commands, which it now uses, and 0.14 with C1 alone, which was not tried at high rates. In the next run it took 0.51 CPU-seconds per 1,000. Less inlining and still higher thresholds were within the noise.

## Left

1. The three seconds at the onset of an overload of more than twice the capacity, and on 45 machines.
2. The forwarder's window opens only at its own node's checkpoints, so a slow node throttles its member until the client leaves.
3. A producer with over 2 MiB outstanding does not hedge.
