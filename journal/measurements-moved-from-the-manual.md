# Measurements that left the manual

[The shorter manual](shorter-manual.md) gives each current figure once. These are the results that its pages held at commit 88b972a4, in their
own words. Several are of older releases, as they say.

## The independent check

No run lost, moved or repeated an entry, forked a log, or served a stale read.
[The journal](promise-check.md) lists every run.

| Machines | Runs | P1 to P7, `ORDER`, `RECOVERY` | P8 | A retried entry is saved within 60 s |
|---|---|---|---|---|
| 45 of four cores | One, with 1,118,406 receipts | Held | **Violated** in 31 of 1,895 member periods; pauses up to 12.5 s | Held |
| 45 of two cores, release 0.2.0 | One, with 661,938 receipts | Held | **Violated** in 31 of 1,236 member periods; pauses up to 14.6 s | **956 entries were late** |
| One of 32 cores | 11 random plans and 5 written ones | Held | Held; the longest pause was 6.2 s | Held |

The 45 machines ran `checker/plans/forty-five-machines.txt` (on two cores, its first 266 s) with `--front-ends 5 --linger 90`, at 3,000 entries a second. Each member had a virtual machine for
its node and its workload, with round trips of 20 to 70 ms, 2% loss and MTU 1500. Power losses and partitions were injected from outside. On two cores, the five machines that
also ran a gateway had no idle time, and the longest pauses came while the quorum needed two of them.

The runs on one machine had 4 to 7 members and 200 to 2,000 entries a second. The written plans include `narrow-links.txt` and `lying-followers.txt`.

## Fault schedules

```sh
bin/testkit faults testkit/schedules/NAME.txt --directory D OPTIONS
```

Each schedule ran once, with fsync, TLS and signatures, on an AMD EPYC machine with 32 virtual cores that other jobs held at a load average of 50 to 110.
So the times are pessimistic. A pause is the longest wait of an honest member in a healthy quorum. [The journal](fault-runner.md) has earlier runs.

| Schedules | Options | Result |
|---|---|---|
| `crashes`, `lost-disks`, `power-loss`, `damaged-disks`, `restores-and-clones`, `equivocation`, `costly-messages`; `partitions` with `--wan` | `--members 4 --rate 100` | Passed |
| `narrow-links`, `narrow-follower-links`: 16 members at 5,000 entries/s, with 60 Mbit/s on all links or those of `f + 1` followers | | Passed with no election: 3,266 and 3,954 entries/s; pauses of 8.2 and 5.7 s |
| `shared-links`: 7 members in 3 shards at 4,500 entries/s share 60 Mbit/s links with a TCP flow | | Passed with no election: 3,701 entries/s and 42 Mbit/s for the flow; a pause of 5.2 s |
| `full-crash`, `lagging-node`, `pauses-and-clocks`, `rolling-restart`, `slanderers`, `stalled-readers` | `--members 7 --rate 200` | Passed; pauses of 0.7 to 1.6 s |
| `equivocation` | `--members 4 --rate 200 --shards 2` | Passed; banned in both shards after 0.4 s |
| `half-cut-leader`, `next-candidates` | `--members 7 --wan` | Passed; pauses of 1.9 and 2.8 s |
| `slow-leader-disk`, `slow-leader-link`, `narrow-leader-link`, `throttling-leader` | `--members 7 --wan` | Passed; the leader was replaced in 1.5 to 4.4 s |
| The five `stalling-*`, in which the next `f` candidates each stall their term | `--members 7 --wan` | Passed; pauses of 3.0 to 5.6 s. For fourteen such liars, see below and the simulator |
| `slow-bare-quorum` | `--members 7 --wan` | Passed three runs at a load average of 5 to 28, with pauses of 4.9 to 8.5 s. **An earlier build violated P8 on a busier host**, where this one has not run ([journal](route-changes.md)) |
| `next-candidates` | `--wan`, with 45 members | **Violated P8**: members got no new receipt for 30 s, at a load average over 100 |

Nine schedules passed once each with 45 members and `--wan`, at 3445d2e1, on 32 virtual cores that ran nothing else. [Earlier builds](cost-of-fixes.md#faults) violated P8 in two of them.

| Schedule | Longest pause |
|---|---|
| The five `stalling-*`, with fourteen liars | 2.7 to 4.2 s |
| `slow-bare-quorum`, `half-cut-leader` | 1.5 and 3.6 s |
| `next-candidates`, `full-crash` | 5.7 and 6.5 s |

`FaultScheduleIT` runs the first three rows of the first table in every build, and skips those that need root without it. The saturated links take five minutes, and can fail on an overloaded host.

## Simulator campaigns

A *campaign* is a run of many seeds. Of 20,000 seeds from 1020000000, at 025d058f, none failed. Seven of them had 45 members, and the others 4 to 10.
The [journal](simulator.md#campaigns) lists the campaigns of earlier releases.

Scenarios keep the genesis of ledger version 3, because genesis decides the leader ring; campaigns also start at, or upgrade to, the newest version.

## Simulator scenarios

The tests in `testkit.simulator` script single cases under the same checkers. These are simulated times for 45 members on the wide-area network
at light load unless noted, one seed each; they do not depend on the machine.

```sh
mvn test -pl testkit -am -Dtest='*ScenarioTest,RegressionTest'   # -Dsimulator.trace=true prints the events
```

| Case | Time |
|---|---|
| A killed leader, and a silent one: the slowest append, with 16 members under load | 0.25 s, 0.84 s |
| A 31/14 split that cuts off the leader and the next 13 candidates, to a new receipt | 2.2 s |
| A handover while the next 14 candidates are cut off | 1.7 s |
| Healing a 30/15 or 23/22 split, in which both sides refused | 0.4 s, 0.3 s |
| An equivocation, to the ban in two shards | 0.4 s |
| A leader whose syncs take 0.5 s or 3 s, to its replacement | 0.9 s, 0.7 s |
| A leader that sends 0.6 s or 2 s late | 5.1 s, 1.1 s |
| A lying leader that throttles every member of a busy shard | 2.6 s |
| A lagging node, to its exclusion; then from its recovery to eligibility | 10.1 s; 29.0 s |
| A censored member's wait, with 3 or 14 censoring leaders in a row | 4.1 s, 8.9 s |
| 14 candidates in a row stall before their election | 5.0 s |
| They stall after a late election, or after a late first block | 5.8 s, 6.5 s |
| They stall after two late blocks without other members' entries | 7.0 s; 7.5 s if one disk is 30 ms slower; 8.9 s with syncs of up to 30 ms |
| They save only escalated bundles in that second block; the slowest receipt, with a producer per member | 2.4 s |

These rows let every liar lead, as if they won each lottery; with syncs of up to 100 ms that would miss P8. With the lottery and such syncs, an honest member led after 3.1 to 6.1 s in 20 seeds ([journal](fourteen-stalling-leaders-miss-p8.md)). The stalling liars use fixed delays, tuned to the
timeouts, so these times are no proven bound.

`-Dsimulator.full=true` runs `StabilityScenarioTest` at full size, in about 25 minutes on two threads: half an hour of loss bursts and paused followers, 125 MB/s offered to 45 members, and 12 shards that lose all leaders and
rotate all keys. It passes: the half hour has no election, a p50 of 146 ms and a p99 of 1.3 s, and the overloaded shard saves 84 MB/s.

## Slow leaders

In `SlowLeaderRun`, the leader and the next 13 of 45 candidates delay or drop some members' messages, and never suspect each other. Times count from the first lie, on one seed. In the last four rows they win every lottery.

| The leaders | The first is out after | An honest member leads after | Longest wait |
|---|---|---|---|
| Drop the busiest member's forwards, and take its escalations after 620 ms | 2.1 s | 2.2 s | 2.1 s |
| Take them after 300 ms, and send blocks only every 450 ms | 2.4 s | 2.5 s | 2.4 s |
| The same | 2.4 s | 10.4 s | 9.7 s |
| Take them after 1 s, and resign after 700 ms | 0.8 s | 7.9 s | 7.6 s |
| Drop all of its bundles, and send blocks only every 450 ms | 2.4 s | 8.2 s | 8.1 s |
| Drop all forwards, take escalations after 2 s and send blocks 330 ms late | 2.3 s | 7.2 s | 7.4 s |

These are no proven bounds. A leader that causes late votes postpones its judgment: one that withholds blocks of 255 KiB entries among 4 members delays new entries by up to 4.6 s.
On a saturated shard of 7, a leader that drops one member's forwards is out after 8.7 minutes, also if that member's complaints are spent (`ComplaintScenarioTest`).

```sh
bin/testkit sweep --members 45 --link 1000 --rate 12500 --seconds 10 --no-recovery --timeline --fault LEADER_LIES --lies THROTTLE
```

## The saturation sweep

**The targets are not met in every case.** `sweep --sample 60 --members 4,4,5,7,7,10,16` passes 50 cases, and 50 with `--seed 5000`; release 95175ef4 passed 50 and 53. Of these 120, none has a needless election and one a needless handover.
Larger shards are not in this sample.

| Conditions | Miss |
|---|---|
| 4 members, a round trip of 300 ms, a burst to 37,500 entries/s | 35,800 to 36,700 entries/s; p99 4.3 to 4.8 s |
| Only some followers' links are narrow | Those that the quorum does not need lag; p99 1.1 to 5.7 s |
| All links narrow suddenly | Just under 80% of the capacity, or a p99 of about 2 s; one handover with 4 members |
| 4 members on 35 Mbit/s with 5% loss | 74% of the capacity |
| Three shards on 25 Mbit/s with a queue of 20 ms | 77% of the capacity with 7 members; 54% with 16 members at 300 ms, a p99 of 11 s and no recovery in time |
| Shared links or slow disks, at 150 ms and 2 to 5% loss | A p99 of 1.2 to 3 s |
| A TCP flow fills a queue of 1 s on a light member's link | That member's p99 is 14 to 18 s |
| A TCP flow on 10 Gbit/s, beside 37,500 entries/s | 93 to 94% of the offered rate; a p99 of 21 s at 5% loss |
| A TCP flow shares a queue of 20 ms, at 150 to 300 ms | It gets 6 to 20% of the link |

## The model: checks that pass

| Check | n | Liars | Terms | Blocks per term | Also | States |
|---|---|---|---|---|---|---|
| `two-terms` | 4 | 1 | 2 | 4 | | 174,255 |
| `three-terms` | 4 | 1 | 3 | 4 | ordered terms | 5,436,547 |
| `four-terms` | 4 | 1 | 4 | 1 | | 84,258 |
| `restarts` | 4 | 1 | 2 | 4 | any number of restarts | 2,315,543 |
| `two-rollbacks` | 4 | 0 | 3 | 1 | two rollbacks | 5,644,206 |
| `liar-and-rollback` | 5 | 1 | 3 | 1 | one rollback | 836,736 |
| `escrow` | 5 | 1 | 2 | 3 | `secrecy` | 131,544 |
| `escrow-three-terms` | 5 | 1 | 3 | 1 | `secrecy` | 23,779 |
| `escrow-restarts` | 5 | 1 | 2 | 1 | `secrecy`, restarts | 13,767 |
| `reads` | 4 | 1 | 2 | 3 | a read | 733,113 |
| `reads-and-rollback` | 5 | 1 | 2 | 1 | a read, one rollback | 567,385 |

Honest nodes are interchangeable, so the model sorts them after each step. *Ordered terms* explores only runs that finish
one term before the next starts; this loses nothing for `agreement` and `validity`, because those runs have no step that
reads a later term.

## The model: planted bugs

Each planted bug runs within the bounds of a passing check, so the bug is the only difference.

| Check | Change | Violates |
|---|---|---|
| `bug-small-quorum` | The quorum is one smaller | `agreement` |
| `bug-falling-lock` | A late certificate replaces a higher lock | `agreement` |
| `bug-unsynced-lock` | The commit vote is sent without syncing the lock | `agreement` |
| `bug-unsynced-prepare` | The prepare vote is sent without syncing the block or its id | `agreement` |
| `bug-mixed-commit-terms` | Commit votes count for ancestors of earlier terms | `agreement` |
| `bug-tentative-as-final` | A node signs the checkpoint with its commit vote, and `f + 1` signatures count as proof of a commit | `agreement` |
| `bug-short-escrow-key` | One pad less reveals a part of an escrow key | `secrecy` |
| `bug-unsynced-escrow` | The seed is revealed without syncing the lock | `secrecy` |
| `bug-no-recovery` | A restarted node does not ask its peers | `agreement` |
| `bug-unconfirmed-read` | A read is served without asking peers | `freshness` |
| `bug-trusted-ancestors` | Certified ancestors are not validated | `validity` |
| `bug-adopt-any-certificate` | A recovering node adopts a lock without fetching its block | `availability` |

Two more are not bugs. `over-fault-limit` shows that the fault limit is tight: at n=4, a liar and a rolled-back node
together fork the log. `witness-commit` shows that the rollback check is not vacuous: a block commits in the last term
after both rollbacks.

## The model: changes of the voters

In `model/epochs.pml`, the old voters decide between the block that closes their epoch and a rival, and the new voters between two children of that block. Each epoch has its `f` liars.
Once a child is committed, no quorum of old nodes may confirm a read (`freshness`) or recover a lost disk (`recovery`).

| Check | Voters | Terms | States |
|---|---|---|---|
| `epochs-growth` | 4, then 5 | 2 | 2,540,356 |
| `epochs-replacement` | 4, of which one is replaced | 2 | 697,853 |
| `epochs-removal` | 7, then 4 | 1 | 636,917 |

The `epochs-bug` checks find the violation if the quorum stays that of genesis, a learner's or a retired member's vote counts, a prepare certificate starts the epoch, or a lost disk recovers at the closing lock.

## Audits

One cached shard of 45 members, with 3.15 million entries of 1 KiB, named once or four times; three runs of release 0.2.0 or older on an idle 32-core AMD EPYC.

```sh
java @conf/common.jvm.options -cp 'cli/target/lib/*:format/target/test-classes:ledger/target/test-classes:audit/target/test-classes' \
  org.balvane.auditlog.audit.BenchmarkLog B 10000
taskset -c 31 bin/auditlog verify log --genesis B/genesis.json B/data B/data B/data B/data
```

| Cores | Input | Seconds | MB/s | Resident memory, MiB |
|---|---|---|---|---|
| 1 | 3.39 GB | 10.9, 10.9, 10.9 | 311 | 225 |
| 1 | 13.5 GB | 25.5, 25.7, 25.7 | 525 to 529 | 230 |
| 8 | 13.5 GB | 4.5, 4.6, 4.6 | 2,930 to 3,000 | 328 |

With other work at a load average of about 50, `--all-signatures` took 56.8 s for 3.39 GB on one core (60 MB/s, one run). Under that load,
`verify receipts` on `B/receipts.jsonl` named four times (one million receipts, 4.4 GB, 793 distinct checkpoints) takes 18 to 30 s on one
core and 8.6 to 9.3 s on four, in at most 266 MiB.

Memory grows only with the number of segment files, terms and producers. Tables of 36 bytes per block and 136 per anchor go to the
temporary directory.

### Lookups

`benchmarks/lookup` finds the events of one patient, 1 and 100, among sealed AuditEvents of 930 bytes in four shards. It shared three threads of a busy machine with 16 nodes. Cells are the seconds of three runs.

| Source | 100 events | 1,000,000 events |
|---|---|---|
| Cluster | 2.4, 1.3, 1.2 | 1.7, 1.4, 1.5 |
| Cluster, `--trust-index` | 1.0, 1.0, 0.9 | 1.0, 1.1, 1.2 |
| Archive | 3.9, 4.7, 2.7 | 10.0, 9.5, 9.5 |
| Archive, `--trust-index` | 1.0, 1.1, 1.0 | 1.2, 1.1, 1.1 |

An opened event costs 25 µs of CPU time, or 45 to 60 µs if it has a query, details, escapes or the text of the id. The indexes add 4.7% to an archive. Queries on S3 were not timed. The test class `SealedBenchmarkLog` writes a larger sealed log.

## The lookup index

Lookups of 100 plaintext entries, spread over one shard of four members. The nodes and the client shared three threads of a busy machine. Cells are three alternating runs of 200 lookups.

| Entries | p50, ms | p99, ms | `lookup` command, s | With `--scan`, s |
|---|---|---|---|---|
| 5,000,000 | 97, 84, 105 | 157, 121, 147 | 1.7 to 2.4 | 8.1 |
| 50,000,000 | 110, 96, 122 | 154, 137, 167 | 1.9 to 2.3 | not run |

The command's time is mostly the start of a JVM without its cache. The index takes 10.4 bytes per entry with one writer, and 13.6 with 45.

```sh
auditlog cluster up --directory test --members 4 --shards 1
java @conf/common.jvm.options -cp 'cli/target/lib/*:testkit/target/test-classes' \
  org.balvane.auditlog.testkit.archive.LookupBenchmark test/members/0/client.toml 5000000 50000000
```

## The gateway

`benchmarks/interfaces` gives the processor time per sealed record of each interface. A keyed post of 1 KB takes 91 to 105 µs on four Xeon cores that other work
saturates ([all figures](gateway-store-rows.md)). A gateway may grow to 4 GB of memory in overload.

`benchmarks/gateway` (`USE_TLS=true` for HTTPS) measures the latency that the gateway adds, at 30,000 entries/s over 10,000 connections. On release 0.2.0 and 32 AMD EPYC cores, that was
6 to 21 ms at p99 without a key and 15 to 36 ms with one, but up to 1.3 s without free cores. Nodes that run as root raise their priority, so on a shared machine give the gateway
its own cgroup, as the systemd units do.

## Storage

Measured only on release 0.2.0 or older. Blocks of 315 entries of 1,000 bytes with 32-byte keys from 45 producers, and a 2.5 KB vote state per block. Ranges cover
the three rounds after warm-up, on a 32-core AMD EPYC virtual machine with ext4 that other work had overloaded (load average 65 to 87).

```sh
mvn -q package -DskipTests -pl storage -am
java -Xmx3g -Xms3g -XX:+UseSerialGC -XX:+AlwaysPreTouch \
  -cp storage/target/test-classes:storage/target/classes:format/target/classes \
  org.balvane.auditlog.storage.StoreBenchmark /var/tmp/store-benchmark
```

| Measure | Result |
|---|---|
| Stored bytes per entry byte, indexes included | 1.12 |
| Durable block write, p50 / p99 | 0.7 to 0.9 ms / 1.6 to 3.1 ms |
| Durable vote write, p50 / p99 | 0.3 to 0.4 ms / 0.6 to 2.2 ms |
| CPU per entry, whole process | 2.9 to 4.7 µs, of which 0.5 to 0.7 on the replica's thread in `commit` |
| Old block by index, p50 | 0.9 ms |
| Inclusion proof of an old entry, p50 | 0.2 ms |
| Position of an old sequence number, p50 | 1.8 to 2.2 ms |
| Opening the store after a kill, with about 110 MB open (warm JVM) | 0.21 to 0.36 s |

A lookup with `--trust-index` reads a few index pages of every segment in its range, so its time grows with the range.

## Transport

One node exchanges peak traffic with 44 peers, without consensus. With a round trip of 70 ms and 2% loss it takes 0.14 to 0.16 core of a shared virtual Xeon, and loses no forwarded message.

```sh
bin/testkit network --members 5 -- transport/src/test/scripts/mesh-benchmark.sh udp 4
```

## Sizing

| Resource | Used | Provide | Basis |
|---|---|---|---|
| Cores | 7 | 24, not oversubscribed | 0.6 per node. A node's event loop needs a core whenever a message arrives, and a restarted node needs about two for 20 s |
| Memory | At most 7 GiB | 24 GiB | Up to 500 MiB per node, and 1.1 GiB under overload or in catch-up, whatever the size of the log. Members that fill all its queues can take a node's heap to 3 GiB. The rest is page cache |
| Network, each way | 2.7 Gbit/s | 10 Gbit/s, or 1 Gbit/s per node | 2.2 bytes per entry byte while members withhold chunks, and about 1.8 otherwise. Bursts and catch-up need the rest |
| Disk writes | 170 MB/s, and 1,500 syncs a second | NVMe that syncs in about 2 ms | 1.12 bytes per entry byte; an early vote, a block and a lock per node, 40 times a second |
| Disk space | 620 GB per hour at that rate | See below | |

The 12 nodes may share machines or each have their own. The load generators, with the client library, took about 0.35 CPU-seconds per
1,000 entries.

While many members are down, every remaining node is needed for each block, so one that is short of processor time delays its whole shard.
Use dedicated cores. The threads that a vote waits for run at nice -5 if the node may raise its priority, as with the supplied systemd unit
(`LimitNICE=-5`). Without that, a node on a fully busy host falls behind.

- **Processor time follows blocks, not entries.** A busy shard cuts about 40 blocks a second, and a node uses about the same at
  25,000 entries a second as at 12,500. Fewer, fuller shards are therefore cheaper.
- **Choose the shard count for 12,500 entries a second per shard at peak.** That leaves a factor of two for skew and for draining a
  backlog after a failure. The count is fixed at genesis.
- **The member count hardly changes a node's cost.** From 4 to 100 members it is 0.6 to 1.0 core at 12,500 entries a second. With 16 members or
  fewer on lossy links, allow 4.3 bytes sent per entry byte.
- **Bandwidth and disk follow bytes.** Scale them by the entry size.
- **A test cluster on one machine** needs about 0.1 core and 180 MiB per idle node. `auditlog cluster` fits 540 into 32 cores and 64 GiB
  by slowing their timers.
- **One key lives in one shard,** so no key can exceed a shard's rate.

## Costs of the fixes in 71dec37a

- A receipt takes one more round of votes. In the simulator, with 45 members in a wide area, the p50 rose from 114 to 139 ms. A bare quorum that needs a slow node waits for two of its round trips instead of one.
- A leader beside a TCP flow hands over less often, and may stay at a lower throughput. `f` liars and one broken link can cause one handover per spacing.
- A killed leader is noticed one round trip later. Faulty leaders in a row keep a shard of under 43 members up to 1.3 s longer.
- The gateway syncs receipts before it responds. In one overload run on four cores it saved 29% fewer requests.
- A sealed entry is 16 bytes longer, and 59 more in a gateway's spool, and a piped `append` waits 0.2 s after its input ends.
