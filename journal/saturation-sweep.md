# Simulating saturation

## The problem

On 45 machines at 12,500 entries/s, commit `3c921f4` collapsed once every link was capped at 220 Mbit/s. The simulator had only an upload limit, which votes
bypassed, no queue at the receiver, no parity, no TCP and no processor cost. A congestion controller developed against it would have met none of the causes.
[docs/simulator.md](../docs/simulator.md#the-saturation-sweep) describes the model and the sweep that were added.

## Choices

| Question | Chosen | Rejected without a trial |
|---|---|---|
| What an event moves | A train of packets, of which a queue takes a prefix. Random loss is drawn per packet | An event per packet: a node receives four times as many packets as batches |
| The transport's reactions | The production `PathMonitor`, `LossEstimator`, `Protection` and `TrafficPolicy` | A copy, which would drift. The fallback to TCP is part of the collapse |
| TCP | A paced window of two bandwidth-delay products | A loss-based window. Nodes select BBR, and CUBIC carries almost nothing at 2% loss |
| A full queue | Drops a packet of any size | A strict byte limit, under which votes would slip into the space that chunks cannot use |
| Several shards on a link | Real replicas of each shard | Background traffic at a fixed rate, which cannot show controllers that compete |
| Capacity | A formula with fixed constants | A measurement of the code under test, which would lower its own target by sending more |

## Calibration

All runs use the consensus and ledger of `3c921f4`. Each narrows the links for 30 s and measures the last 27:

```sh
bin/testkit sweep --members 45 --variant narrowed --rate 12500 --skew 0.92 --seconds 27 --no-recovery --link 280,220,150 --seed 1,2,3
```

| Link, Mbit/s | Real receipts a second | Simulated | Real elections | Simulated | Real p99, ms | Simulated |
|---|---|---|---|---|---|---|
| 500 | 12,500 | 12,502 | 0 | 0 | 220 to 290 | 146 |
| 350 | 12,500 | 12,500 | 0 | 0 | 220 to 290 | 172 |
| 280 | 12,500 | 12,500; 12,508; 12,509 | 0 | 0; 0; 0 | 220 to 290 | 226; 234; 219 |
| 250 | Not run | 4,552 | | 2 | | No receipt |
| 220 | 700 to 1,800 | 2,627; 2,176; 3,203 | 14 in 30 s | 10; 16; 16 | No receipt | No receipt |
| 150 | 0 to 2,200 | 1,248; 219; 903 | 33 in 45 s | 17; 26; 22 | No receipt | No receipt |

Unsaturated, a simulated node uses 0.64 core, 0.50 of it in the event loop; a real one uses 0.67 and 0.49. The costs were chosen to give these sums. Their
split between packets, sends, messages, signatures and bytes is a guess, so other loads and sizes are extrapolated: at a tenth of the peak, 100 simulated members use 0.42 core.
The busiest simulated uplink carries 2.35 bytes per entry byte with all headers; real nodes count 2.2 without UDP, IP and Ethernet headers.

**The queue depth is fitted, not measured.** That of the real links is unknown, and of the depths tried only 70 ms gives both real outcomes. One seed, 12 s measured:

| Queue, ms | 280 Mbit/s: receipts a second, elections | 220 Mbit/s |
|---|---|---|
| 30 | 174, 14 | 122, 18 |
| 50 | 2,709, 2 | 595, 13 |
| 70 | 12,504, 0 | 2,462, 1 |
| 100 | 12,504, 0 | 9,707, 0 |

So a controller must be judged across depths, and `--sample` draws them from 20 to 1,000 ms.

Two runs that were not used for fitting compare the model with 16 real processes at 5,000 entries/s, whose switch has a known queue of 100 ms. They ran before any change
to congestion control, once each, on a machine with a load average of about 55 on 32 cores.

| Links of 60 Mbit/s | Real processes | Simulated |
|---|---|---|
| Six followers' (`narrow-follower-links`) | 3,190 entries/s, no election | 3,308 entries/s, no election |
| All (`narrow-links`) | The leader was lost after 3.2 s, which ends the schedule | 476 entries/s, 8 elections |

In two runs of `shared-links`, the TCP flow got 2.9 and 3.5 Mbit/s of 60, and leaders changed in three and in two of the three shards.

## Wrong guesses

- The first model had a bundle every 10 ms, short keys, 14 bytes of Ethernet overhead and a queue of 100 ms. It carried 12,470 entries/s at 220 Mbit/s, and collapsed only at 150.
- With the client's 4 ms, the benchmark's keys, 38 bytes and a queue of 50 ms, 220 Mbit/s gave 1,103 entries/s and 15 elections. That looked like a perfect match,
  but 280 Mbit/s collapsed too, in three seeds of three. The full queue was a downlink: forwarded bundles added up to about 290 Mbit/s, all bound for **the leader**.
  Most bundles held one entry, and the parity of a reliable datagram triples a single fragment. The real client sends fewer bundles once receipts are late; with that rule the model survives 280.
- The competing flow first sent its whole window as one train, and used 55% of an idle link. `ResourceModelTest` found it.

## What the sweep showed first

Before any change to congestion control, 24 of 48 cases passed `--sample 48 --members 4,7,10,16`.

| Variant | Passed | Failures |
|---|---|---|
| `narrow`, `narrowed` | 0 of 8 | 7 to 23% of the capacity, with elections, once at a load of 0.5 |
| `shared`, `tcp` | 3 of 10 | Elections, or a starved flow |
| `followers` | 3 of 8 | No election, but light members had a p99 of up to 35 s |
| `burst` | 4 of 8 | With round trips of 70 ms or more, 23,000 to 34,000 of 37,500 entries/s |
| `leader`, `disk`, `processor` | 14 of 14 | None; but the three `processor` cases drew a load of 0.1 |

With 100 members on 25 Mbit/s, a load of 0.1 gave no receipt and 36 elections. Term announcements were 80% of the bytes sent.

## An attempt at the light members' p99

Under saturation, forwards use TCP and chunks get little parity. On a long, lossy path a lost forward then costs a round trip or more. A developer (a model) tried to restore each protection,
with `--members 4 --link 50 --rtt 300 --loss 5 --queue 250 --no-recovery --seed 2,3,4,6`. The limit is 1,500 ms.

| Under saturation | Light p99 of each seed, ms | Throughput over capacity |
|---|---|---|
| Unchanged | 1,484; 809; 1,108; 1,503 | 0.88 to 0.95 |
| Forwards stay datagrams with parity | 947; 557; 715; 877 | 0.91 to 0.96 |
| Chunks keep their full parity | 1,623; 441; 771; 1,031 | 0.78 to 0.86 |

The second row fixes this case, but is no gain in general. Of `--sample 24 --seed 7000 --members 4,4,5,7 --variant narrow,narrowed,shared,followers,tcp --link 25,35,50,100 --load 1.2,1.5,2 --no-recovery`,
the same 20 cases pass with and without it. It helps on some long, lossy paths (705 to 319 ms, 634 to 455 ms), and harms others: 402 to 910 ms at a round trip of 5 ms, and a throughput of 0.92 in place of 1.11 at 1 ms.
[With 25 members](congestion-control.md) it tripled the p99. It was not adopted. Choosing by the path's round trip and loss is untried.

In the case with a TCP flow behind a queue of 1 s, every forward of that member waits 0.7 to 1 s in the link's queue, so no transport meets a p99 of 1 s reliably. But the member got almost no receipt
until the load ended, after 15 s. The queue does not explain that, and it was not traced. The cases of lagging followers and of shared shallow queues were not attempted.
