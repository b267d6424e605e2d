# Leader-coded blocks or lanes

## The problem

With leader-coded blocks every byte passes through the leader. A node sends over 2 bytes per entry byte, and followers cannot tell a leader that throttles from a shard that
is overloaded. With lanes every node broadcasts its own bundles and the leader orders digests. The guess was 1.3 to 1.6 bytes per byte, for 20 ms more.
Both were built, and ranked by p99 with failures and faulty leaders, then by bytes, then by processor time.

## The decision

**Leader-coded blocks stay the default.** They have the lower p99 in steady operation and with pausing followers, and they kept their leader in every saturated run here. Lanes deposed
honest leaders under saturation and with withholding followers. Lanes save 11 to 18% of the bytes, half of the guess, and no processor time.

Lanes win clearly against faulty leaders. **In this comparison a throttling leader held a leader-coded shard at a third of its load, and was not deposed**; [coded-escalations.md](coded-escalations.md) has the later defense. Lanes depose it within 3 s. Their code is not in the product; it is commit 3e54d924, with the sweep options and lies that the table below needs.

## In the simulator

`bin/testkit sweep --members 45 --link 1000 --rate 12500 --seconds 5 --no-recovery --data-path ...`: round trips of 20 to 70 ms, 2% loss, one seed, the same first leader.
Times are p50 / p99 in ms. The busiest member sends 23%.

| Case | Leader-coded | Lanes |
|---|---|---|
| Steady | **115 / 136** | 132 / 177 |
| The members below an equal share | **111 / 136** | 119 / 155 |
| Bytes per entry byte, mean / busiest node | 2.09 / 2.40 | **1.85 / 2.10** |
| Cores | 0.66 | 0.69 |
| 37,500 entries/s; bytes | **151 / 180**; 1.87 | 159 / 355; **1.51** |
| Followers pause (`--fault PAUSES`) | **119 / 141** | 137 / 187 (291 in an earlier run) |
| 14 followers crash | 146 / 379 | 163 / 394 |
| 14 followers `WITHHOLD_DATA`; bytes | **268 / 429**; 1.72 | 263 / 791; 3.37 |
| 14 followers `WITHHOLD_DATA_FROM_SOME` | 247 / 452 | **179 / 355** |
| 14 followers with `FALSE_LANES` | unaffected | 149 / 219 |
| The leader crashes | 113 / 869 | 132 / 749 |
| The leader censors the busiest member, 8 s | 112 / 2,591 | **130 / 1,043** |
| The leader lies with `THROTTLE,DELAY_BLOCKS`, 10 s | 4,553 entries/s, never deposed | **134 / 1,589**, deposed |
| 220 Mbit/s, 18,842 offered: entries/s; bytes; p99 below an equal share | 13,941; 1.82; 741 | 13,580; 1.67; 534 |
| 220 Mbit/s, 12,500 offered: entries/s; p99 | 10,622; 4,435 | 13,220 (a backlog drains); 2,849 |
| 16 members at 100 Mbit/s, overloaded: entries/s | 5,334 | 6,238 |
| 16 members at 25 Mbit/s, overloaded | **1,119** | 831, and one election |

On earlier builds, lanes also missed the sweep's limit of 1 s for light members in the variants `processor`, `disk` and `followers`. They miss it with 7 members at 25 Mbit/s.

## On machines

Commit 3e54d924 on 45 four-core machines, the same network, MTU 1500, 1 Gbit/s, and `auditlog bench` at 12,500 entries/s. Every run had new processes and 18 to 20 s of warm-up,
and measured 6 to 10 s. The paths alternated, three runs each. The leader was at the central site, except in the runs marked b or e, where it started too late and one at that site was elected.
Faulty members sent no load, and receipts were not checked against the log. Other tenants took up to 1.8 cores of single machines. "inf" means that over 1% had no receipt within the timeout of 6 s.

| Case | Leader-coded | Lanes |
|---|---|---|
| Bursty members, 30% on one key, entries of 100 bytes to 64 KiB: p50 / p99 | **151 / 361, 174 / 321, 153 / 234** | 190 / 401, 214 / 453 e, 197 / 350 |
| The median member's p99, and the worst's | 201 / 1,372, 301 / 355, 219 / 321 | 285 / 747, 276 / 784, 286 / 450 |
| Transport bytes per entry byte, mean / busiest | 1.86 to 1.96 / 2.13 to 2.22 | **1.67 to 1.69 / 1.81 to 1.92** |
| Cores, mean | **0.71 to 0.84** | 0.87 to 0.90 |
| Three followers a second pause for 300 ms, their own entries included | **180 / 637, 182 / 1,172 e, 160 / 742** | 370 / 2,033, 227 / 968 e, 207 / 957 |
| 14 followers are down | **267 / 447 b, 187 / 464 b, 173 / 219** | 2,855 / inf b, 254 / 375 e, 268 / 387 |
| 14 followers `WITHHOLD_DATA` | **272 / 1,328 b, 224 / 526, 248 / 516** | 450 / 826, 354 / 844, inf with an honest leader deposed |
| The leader is killed: the slowest append | 841, 646, 764 | 708 b, 736, 777 |
| The leader censors the busiest member: the slowest append | 3,787, 4,102, 3,729 | **2,433, 2,161, 2,865** |
| The leader throttles | 4,168, 4,585, 4,241 entries/s, not deposed | **Deposed; the slowest append 2,675, 2,804, 2,640** |
| 220 Mbit/s, 16,000 offered: entries/s | **10,126, 10,682, 12,385** | 3,502 with three elections, 8,618, 8,260 |
| 1 Gbit/s, 40,000 offered on cold processes: entries/s | 19,756, 28,312, 20,230 b | 25,036 e, 22,289, 18,990 |

In an earlier set of runs a node received 20,200 to 20,500 datagrams a second with leader-coded blocks, and 17,100 to 17,900 with lanes.

## Why lanes gain less than guessed

- A block needs every lane, so each batch needs more parity than a chunk does: two packets on about five.
- A busy member's batch waits for its own interval, takes a relay hop to the leader, and waits for the leader's interval. Even the light members, who mostly need no relay, are slower than with leader-coded blocks.
- 45 senders start at once, and nothing paces them until congestion shows. A leader's link is a natural limit.

## What was tried

| Step | Result |
|---|---|
| Handing a busy member's bundles to other lanes | Not built. A bundle cannot be split, so one of 512 KiB is 22 MB of upload for any node, and one paused carrier stalls the producer. Coded batches have neither fault |
| After any failure, coding each batch over all peers; 30 s of probation at once | At 220 Mbit/s loss put honest lanes on probation, which added traffic: 4,689 entries/s at 4.85 bytes per byte |
| No added redundancy without spare capacity, and a first probation of 1 s | 9,485 at 2.55 |
| Reliable copies to the leader, no early repetition, and larger direct batches on saturated links | 14,205 at 1.56 |
| Against withholding relays, `k + 2` spare chunks; then `f + 1` | p99 3,131 ms; then 689. Withholding peers seem idle, so they were chosen first |
| Each follower times every bundle that it holds | An honest leader was deposed in the random campaign: liars gave each follower a different bundle, and the suspicions added up. A follower now times only what `2f + 1` nodes have offered |
| Manifests at the priority of chunks | They waited behind the leader's own batches, and the campaign lost another honest leader |
| Charging a batch's owner for its chunks when ranking relays | The busiest node fell from 2.37 to 2.09 bytes per byte |
| Fair shares from the peers' rate alone | 16 members at 100 Mbit/s fell to 3,408 entries/s. Reverting it, complaining later under saturation, and naming the leader's own batches only after their broadcast gave 6,238 together |
