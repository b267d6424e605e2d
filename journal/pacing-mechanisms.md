# What each pacing mechanism is needed for

The aim was to delete 1,400 of 10,770 lines. [Complaints](complaints.md) removed 940, and other work added some again. This entry lists what remains, with the case that fails without it.
[rule-removal.md](rule-removal.md) names the unit test of each single rule. "Again" marks a mechanism that was removed for this entry; the other figures are those of the linked entry, from the build in which it was added.

## Timeouts and leaders

| Mechanism | Without it |
|---|---|
| `Pacemaker`, `TimeoutFunction` with its shared slack and strict timeouts | No leader is replaced; fourteen stalling ones [exceed 10 s](fourteen-stalling-leaders-miss-p8.md) |
| `HealthClock` | A pause or a stalled disk of all nodes starts an election (`PacemakerTest.ownIsolationIsNoCause`) |
| `StragglerDetector` | Liars outrun the narrow nodes and stop voting: the leader is [deposed after 1.4 s](false-measurements.md), and [3 to 6 successors](successor-is-deposed-while-the-quorum-catches-up.md) too |
| `CandidateLottery` | Fourteen neighbors in the ring take [22 to 26 s](fourteen-stalling-leaders-miss-p8.md) on a saturated machine |
| `HandoverPolicy`, `ImpairmentHistory` | A leader with syncs of 3 s costs [1,722 ms instead of 533](early-handover.md), and one with a delay of 400 ms [stays](slow-leader-seems-as-fast-as-its-followers.md). Complaints start only at waits of 0.65 s, so they do not replace it |
| `Escalator`, `InclusionTimers`, `CensorshipDetector` | A leader can drop a member's bundles and every complaint. They are the only bound that needs no budget |
| `ComplaintPolicy`, `LoadMeter`, `MemberShares` | A throttling leader stays, or overload ends terms: [each rule's case](complaints.md#what-each-remaining-rule-is-needed-for). Its proxies are what allows [one complaint an hour](one-complaint-an-hour.md) |
| `Reporter`, `VoteMatcher` | No scores; a liar that votes for invented blocks [stays eligible](false-measurements.md) |

## Lost messages

| Mechanism | Without it |
|---|---|
| `Retransmitter`, `StatusExchange` | A lost vote or proof stalls a bare quorum for good |
| `VoteRequester` | Again: when 14 members fall silent, the slowest append takes 575 to 605 ms instead of 494 to 571, in three seeds. Once votes have parity it changes nothing. Without datagrams there is no parity, and the p50 is [about 670 ms instead of 430](vote-requests.md). It is the first candidate for deletion |
| `VoteParityPolicy` | Beside 14 flooding liars the p50 is [9.3 s instead of 0.3](vote-requests.md); the [onset](failures-on-real-processes.md) of a failure takes 150 to 190 ms longer |
| `ChunkRepairer`, `CodeRatePolicy` | With 14 absent relays [every block needs repair](code-rate.md) |
| `EarlyBlocks` | One lost announcement stalls a slow bare quorum for [8 s](lost-election-stalls-a-slow-bare-quorum.md) |

## Saturation

| Mechanism | Without it |
|---|---|
| `CongestionController`, `CongestionSignal`, `Uplink`, `SendQueue` | [33 elections in 45 s](congestion-control.md#the-collapse) on 150 Mbit/s. AIMD is shorter, and carries 20 to 47% of the capacity with 4 members |
| Competing with a TCP flow | The leader falls to 2 or 3 Mbit/s of 60, and is [deposed in 4 of 10 seeds](leader-yields-its-link-to-a-tcp-flow.md) |
| `NetworkEstimator`, `PeerPath`, `DeliveryEstimator`, `ReplyShares` | Three liars of ten lower the throughput [to between a quarter and two thirds](false-measurements.md) |
| `DelayStepDetector` | A longer route passes for a queue, and its backlog drains in [4.5 to 18 s instead of 1](route-changes.md) |
| `LoopDelayMeter` | A busy host [uses 55 to 65% of its rate](late-timers-forfeit-pacing-credit.md); forwards cause [six elections in 12 s](forwards-overload-a-slow-leader.md) on slow processors |
| `BlockWindow`, `DeliveryWindow`, `BlockSchedule` | Nothing bounds the queue at a slow disk or processor: a light member's p99 is [2.5 s instead of 0.9](congestion-control.md#what-else-was-tried) even with a window that mistakes its own queue |
| `RelayBudget` | Ten narrow members have a p99 of [471 ms and rising instead of 279](narrow-members.md) |

## Catch-up

| Mechanism | Without it |
|---|---|
| `RequestScheduler`, `RequestWindow`, `ReplyTimes`, `SourceSelector` | Fixed rates queue for 1.3 s on 25 Mbit/s, and five silent peers leave [61 MB/s instead of 100](state-sync.md). That entry removed 52 of their rules one at a time |
| `PauseMeter` | A pause of 0.8 s takes [1.8 to 6 s instead of 0.7](pause-recovery.md) |
| `RangeSync`, `MemoryBudget` | A long range [exhausts the heap](long-range-exhausts-the-heap.md) |
| `SnapshotSync`, `BacklogMonitor` | A node cannot pass pruned history, and a narrow one that the quorum suddenly needs must fetch its whole backlog; by snapshot it takes [1.8 s](state-sync.md#results) |
| `BlockServer`, `ReadQueue` | One peer's requests take all disk reads (`ReadQueueTest`) |
| `EvidenceSync` | A ban that was passed by snapshot [has no proof](snapshot-skips-the-proof-of-a-ban.md), and misses other shards |

## Result

**No mechanism was deleted, so the aim is still missed.** Only `VoteRequester` was removed again, because one run of the scenarios takes ten minutes.
A later mechanism may have made an earlier one needless without anyone noticing. Try these next, in order: `VoteRequester` once parity no longer depends on datagrams; the two tests for a partly
cut-off leader in `HandoverPolicy`, since its members now complain; and the two-step spreading of a large block in `BlockSync`.
