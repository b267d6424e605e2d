# Fourteen stalling leaders miss P8 (open only if they win many lotteries in a row)

- **Found by:** Earlier simulator runs, and an independent tester (a model) on 45 processes.
- **Symptom:** 14 stalling leaders in a row took over 10 s in the simulator if one disk was 30 ms slower, or all syncs took up to 30 ms. On 45 processes they took 14 to 19 s.
- **Cause:** A faulty leader got one slack for its election and another for the first inclusion. A checkpoint of its term-start block restarted the progress timer. And the slowest of 31 honest timers decides, so one slow disk lengthened every term.
- **Fix:** Strict timeouts, from the third failed term to the `f + 1`th ([protocol.md](../docs/pacing.md#timers)). The first successor of a failed leader has the same timeouts as before, and shards of under 7 members never get strict ones.
- **Tests:** `LyingLeaderScenarioTest.fourteenStallingLeadersAreDeposedWithin10Seconds…`. With syncs of up to 100 ms it passes through the lottery, and is an expected failure if all 14 lead. `LotteryScenarioTest`, `EcvrfTest`.
- **Second fix:** A [lottery](../docs/pacing.md#candidates) selects the candidates after a failed term.

## The lottery

No timeout rule removes the factor `f`: a liar passes every test until it stalls, and any order that is known in advance can be filled. Only chance does.

| Option | Verdict |
|---|---|
| Shuffle the ring by a hash from the log | It would pass the schedules, whose liars do not adapt. But a lying leader chooses its blocks, and finds an order with 13 accomplices in front in about 2^36 hashes |
| Rank the members by their Ed25519 signatures | A signer can vary the nonce, and so has any number of tickets |
| Commitments in heartbeats | A liar can commit differently to each peer, and one misled peer breaks a bare quorum |
| A threshold coin | It needs a key generation ceremony |
| A lottery for every term | The tickets for the next term would be old or would delay each failover, and every handover would lose the ring's order |
| ECVRF on the existing signing keys, only while terms fail | Chosen. It needs no new key, no ledger rule and no further hop |

Simulator, 45 members and producers, syncs of up to 100 ms, the leader and 13 neighbors lying, 20 seeds over the five kinds of stall. An honest leader had a checkpoint 3.1 to 6.1 s after the first lie, with a median of 3.5 s.
Two to five liars led, no election was split, and no honest successor was deposed.

Fourteen leaders that take escalations late led for 10.4 and 10.1 s. On the test's seed an honest member now leads after 5.0 and 4.1 s.

With 45 processes on a machine that ran nothing else, `stalling-after-term-start` kept P8 in three runs of three, and 95175ef4 in none ([figures](cost-of-fixes.md#faults)).

One run of `stalling-after-escalated-bundles` with 45 processes had an honest leader in term 3 instead of 15, about 9 s after the lie. It still violated P8, with 19.7 s: other jobs kept the load average at 140 to 160,
appends took 7 s before any lie, and the backlog took 9 s more. No node logged an invalid ticket.

- **Not removed:** The bound is a probability. With a hop of 100 ms about eight liars fit into 10 s, and six lotteries in a row go to liars about once in 1,000 attacks.
- **Not removed either:** An independent tester (a model) calculated that liars who choose a rotation's last key can try 10^6 configuration hashes, and raise five wins in a row from 0.3% to about 70%, once per epoch.
  Without the hash in the input, each liar could choose a key that wins one term. An input that is unknown when the keys are chosen, and on which all nodes agree, [has not been built](key-rotation-biases-the-lottery.md).
- **Costs:** One VRF evaluation and about four checks per node and failed term, and one short message to each peer per retransmission time for up to 5 s. Nodes that disagree on whether a lottery has begun or been cancelled lose one more term.
  All arithmetic on secrets is written for [constant time](lottery-proof-leaks-timing.md). The code has had no review by a cryptographer.
  It is this project's own, on Bouncy Castle's field arithmetic, because neither that library nor the Corretto provider has a VRF class; no other library was evaluated. The test checks it against one example of the RFC.

## Simulator, with the ring alone

45 members and producers, seed 1. Seconds from the first lie until every honest member has a new receipt under an honest leader, before and after.

| Liars stall | Syncs up to 3 ms | Up to 30 ms |
|---|---|---|
| After the election | 6.4, 5.9 | 7.9, 7.7 |
| After the term-start block | 6.5, 6.0 | 8.1, 8.0 |
| After the second block | 8.3, 6.8 | 9.9, 8.2 |
| After saving escalated bundles; no entry waits over 2.4 s | 9.4, 9.0 | 11.2, 11.1 |

## Why real processes differ

Each node logged its timers at every change of state. The runs had strict timeouts, no lottery, and 32 virtual cores to themselves, except for a few idle JVMs.

| Schedule | Longest wait, s | Until the honest leader's term, s | A faulty term after the second, s |
|---|---|---|---|
| `stalling-after-term-start` | 21.7 | 16.3 | 0.7 to 1.3 |
| `stalling-after-second-block` | 23.6 | About 19 | 0.9 to 1.6 |
| `stalling-after-escalated-bundles` | 26.2 | About 22 | 1.0 to 1.9 |

These are worse than the 15 to 19 s of 95175ef4, which were measured on another day; the two builds did not run side by side. In [later alternating runs](cost-of-fixes.md#faults) of the first schedule, 3c68c7b7 paused for 1.5 to 2 s less than 95175ef4.

- **The processors are saturated.** The run queue held 100 to 160 threads, with 5 to 8% of steal time. Appends from 2.7 s before the first lie were still unsaved at the lie.
- **So the median hop is 80 to 150 ms**, against 35 in the simulator and 40 in the same cluster once the load stops. About 45 ms of it are a computation and a sync.
- **The timeouts are not too long for that machine.** The honest successor needed 350 to 700 ms until `2f + 1` nodes held its second block, and its timeout was about 600 ms.
- **The last honest suspicion comes 100 to 500 ms after the median**, mostly from a node whose own work took over 100 ms.
- **The backlog takes 4 to 5 s more**, at about 2,500 entries a second.

A faulty leader must get the time that an honest one needs, about 6 hops with the suspicions. After the first term and the backlog, 13 such terms fit into 10 s only with a hop of under about 70 ms.

## Rejected on paper

| Option | Why not |
|---|---|
| Divide P8's 10 s among the first `f + 1` terms, whatever the hop | Honest leaders would then fail too. Three liars could burn `f + 1` terms, and the other eleven would get the doubled slack |
| Join a majority's suspicions under strict timeouts | By the traces it saves 100 to 150 ms a term, which does not reach 10 s, and nine honest timers could depose a healthy leader instead of 17 |
| Count a sync in only two of the hops | The timeout would be below what the honest successor needed |
