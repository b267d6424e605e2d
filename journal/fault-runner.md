# The fault runner

**Problem.** The simulator runs the state machine, but not the threads, sockets, TLS, files and clients around it. The promises have to
be checked on real processes, on a kernel without netem, by code that does not share the product's mistakes.

## Choices

| Need | Choice | Rejected |
|---|---|---|
| Packet loss | A TUN switch in Java, dropping single segments of TCP and UDP offload packets. Over 10.8 million segments it dropped 2.00% | A second, netem implementation: no available kernel could run it. C: a second build for the same system calls |
| Clean-up | The runner restarts itself in private network, mount and process namespaces, so the kernel removes everything | Undoing each step, which a killed runner cannot do |
| Power loss | `EXT4_IOC_SHUTDOWN` on an image per node | Killing the process, which loses nothing. With syncs turned into no-ops, P2 fails, so the fault does discard data |
| Slow disk, wrong clock | One `LD_PRELOAD` library with a mapped settings file | `fsfreeze`: a runner that dies leaves processes that cannot be killed. Block throttling: it differs between cgroup versions |
| Clone | A spare namespace with the same address, chosen per peer | A second process on another port: the lower member number dials, so most peers would never reach it |
| Reads | Raw requests to each node | The client library: it presents its newest checkpoint and fails over, so a stale node would go unnoticed |
| Clients in a split | They reach every node | Splitting them too. A client that holds the majority's receipts and asks the minority is the harder case for P5 |

## What went wrong

- **Starvation looked like protocol failure.** With the default block interval and a load average of 110 to 155 on 32 cores, 45 nodes got
  about 14 cores, half of them for the JIT compilers. A leader's crash then cost 6.5 and 10.9 s, and four runs were cut off after three
  minutes, before their checkers ran. With `block_interval_millis = 100`, half the rate and new JVM options, at a load of 93, it cost 1.6 s.
  Each progress line now shows the load average.
- **But part of it was the protocol.** On `wan`, a split that cut off the leader and 13 candidates took 7.9 and 9.2 s. The logs showed 1 s for
  skipping the 13 candidates and 6 s for deposing a leader that sent nothing: slow votes before the split had stretched the timeout by its full
  3 s, the likely largest part. A silent leader now gets no stretch. The simulator reproduces it (3,520 ms before the change).
- **The read probe blocked the status requests.** A node without a quorum holds a read for 2 s, and serves four requests per connection.
  Status now has its own connection, and the probe keeps one read per node outstanding.
- **`lagging-node` was wrong for four members.** Stopping the leader made the node with 4 s syncs part of the quorum; nothing was saved for
  30 s and four terms passed. It needs seven members.
- **Liars ended a healthy leader's term** in `slanderers`, by reporting that their own disks were rolled back. The claim cannot be
  disproved, since a liar can really wipe its disk. The new term now keeps the leader; see
  [reputation-scores.md](reputation-scores.md#a-rollback-renews-the-term).
- **`slanderers` first failed for a node that had started late** and was rightly excluded before any lie. It now waits until all are eligible.
- **Short of CPU, the shard did not recover from a backlog.** In `next-candidates`, at a load average of 110, goodput fell from 800 to about 100
  entries a second when 14 nodes rejoined, stayed there for 70 s, and honest leaders were deposed for censorship. One suspect was the client, which
  left its node after 2 to 4 s without the oldest receipt and resent its whole backlog. It now stays while receipts arrive. With that change the schedule passed once, at a similar load;
  the cause was not isolated, so one pass does not show that it is gone.
- **Fourteen liars that commit a term start and then stall cost 71 s** on the same starved machine: 5.1 s each, because slow votes kept the stretch
  at its cap of 3 s. Not tried: no stretch while no block is in flight. A liar could then send one block that cannot be prepared.
  Liars that never announce their election cost 26 s (load average 85 to 105, switch 78 ms late at p99).
- **P8's checker was satisfied by any member's append.** Under starvation the busiest member, behind its backlog, waited longer: 13.4 s where the shard
  paused for 9.2 s. The checker also restarted its clock when a fault ended, and the timeline hid pauses that began in a period under 500 ms, such as a handover.
  All three are fixed, and the stricter checker fails runs that the old one passed: stalling liars at 9.2 s for the shard and 10.4 s for one member.
- **The scrubber never returned to old segments.** `damaged-disks` had passed at 300 entries a second. At 1,000 the log outgrew the scrubber, which followed its end, and a flipped
  bit stayed unnoticed for the 120 s allowed. A pass now ends at the height at which it began, and the next run took 3 s.
- **Raising the priority with `nice` did nothing**, because the kernel schedules each autogroup as one task. Runs at a load average over 100 took 60 s to start.

## The runs before release 0.2.0

45 members at 1,000 entries a second, on 32 busy cores.

| Schedule | Commit | Result | Observed in one run; waits are those of the slowest honest member |
|---|---|---|---|
| `partitions --wan` | `ec55640` | Passed | 30/15 and 23/22 refused. Waits: 2.7 s after 31/14; 3.0 s without the leader and 13 candidates, and 3.7 s when that followed 23/22; 3.5 s after healing 30/15; at most 2.7 s for a leader that could not send or receive |
| `next-candidates --wan` | `ec55640` | Passed | With the next 14 candidates cut off and the leader restarted, the wait was 3.9 s after it listened |
| `slow-leader-disk --wan`, `slow-leader-link --wan` | `e3c13fc` | Passed | The leader was replaced in 6.8 and 6.5 s |
| `narrow-leader-link --wan` | `ec55640` | Passed | The leader was replaced in 5.4 s |
| `half-cut-leader --wan` | `b9d5b6e` | Passed twice | A leader that reached 14 followers was replaced in 9.7 and 3.2 s; the waits were 9.5 and 3.4 s |
| `slow-bare-quorum --wan` | `fa56b3e`, `e3c13fc`, `ec55640` | **Failed one of three** | A new append took 7.6 s, over 10 s after a wasted election, and 7.0 s. P8 does not apply, as the quorum needs a slow node |
| `equivocation --shards 2` | `ec55640` | Passed, but see below | A leader with score 100 was banned in both shards in 1.3 s; both proofs verified offline; it did not lead after a full restart. Once all nodes listened, the wait was at most 1.5 s |
| `crashes` | `ec55640` | Passed | Killing the leader, alone or with 13 others, gave waits of 2.0 and 1.5 s. With 30 nodes, appends and reads were refused. Appends resumed 1.4 s after the 31st listened |
| `full-crash`, `power-loss` | `ec55640` | Passed | Nothing lost; an append was saved within 0.2 s after the last node listened |
| `rolling-restart` | `ec55640` | Passed | The shard paused for at most 0.23 s, and a single member for 0.42 s |
| `lost-disks` | `ec55640` | Passed | 14 wiped and 30 intact nodes refused until a 31st intact one returned. The wiped nodes and a restored leader then formed part of a bare quorum |
| `restores-and-clones` | `ec55640` | Passed | No ban after a restored leader and two cloned ones; the longest wait was 7.1 s |
| `slanderers` | `e3c13fc` | Passed | With 14 liars the leader stayed and all honest nodes stayed eligible; a liar that fell silent was excluded in 9.6 s |
| `lagging-node` | `e3c13fc` | Passed | Excluded after 8.8 s, passed over, and eligible 40 s after its disk recovered |
| `pauses-and-clocks` | `e3c13fc` | Passed | No term ended when clocks were 48 hours off, all nodes paused for 3 s, or all syncs took 2 s |
| `damaged-disks` | `e3c13fc` | Passed | A torn tail healed; a flipped bit was found and repaired in 7 s; a node with a full disk said so, did not complete a quorum, and was ready 0.6 s after space returned |
| `stalled-readers` | `e3c13fc` | Passed | With 200 on each of two nodes, RSS grew by at most 95 MB, against the schedule's limit of 100; p50 and p99 were 42 and 80 ms |

The P8 clock of a `start` step begins when its last node listens, and restarting 90 JVMs takes 60 to 95 s, shard after shard. Counted from a shard's 31st node instead, in two runs with the client of `b120d4e`,
members waited at most 3.5 and 5.8 s in the first shard, but **9.9 and 14.9 s in the second**. That shard served again after 5 to 6 s, and each member then had 30 s of backlog to send while the other JVMs started ([journal](outage-recovery.md)).

## Results with 45 members, on release 0.2.0

These ran with 45 members, fsync, TLS and signatures, at 1,000 entries a second, on an AMD EPYC machine with 32 virtual cores. The newly started JVMs
saturate it by themselves, and other jobs ran during some: the load average was up to 150, and the switch up to 7 ms late at p99. So the times are pessimistic.

```sh
bin/testkit faults testkit/schedules/NAME.txt --directory D [--wan]
```

The table was **measured only on builds of release 0.2.0**, one run each unless noted. A wait is that of the slowest honest member.

| Schedules | Result |
|---|---|
| `partitions`, `next-candidates`, with `--wan` | Passed. Sides without a quorum refused, and the waits were at most 3.9 s |
| `slow-leader-disk`, `slow-leader-link`, `narrow-leader-link`, with `--wan` | Passed. The leader was replaced in 5.4 to 6.8 s |
| `half-cut-leader --wan` | Passed twice, with waits of 9.5 and 3.4 s |
| `slow-bare-quorum --wan` | **Failed one of three**: a new append took 7.0 s, 7.6 s and over 10 s. P8 does not apply, as the quorum needs a slow node |
| `crashes`, `full-crash`, `power-loss`, `lost-disks`, `damaged-disks` | Passed. Nothing was lost, and a killed leader cost at most 2.0 s |
| `rolling-restart` | Passed. A member waited at most 0.42 s |
| `equivocation --shards 2` | Passed. The leader was banned in both shards in 1.3 s |
| `restores-and-clones`, `slanderers`, `lagging-node`, `pauses-and-clocks`, `stalled-readers` | Passed |

The P8 clock of a `start` step begins when its last node listens, and restarting 90 JVMs takes 60 to 95 s. Counted from a shard's 31st node instead, members of the second shard
waited **9.9 and 14.9 s** in two runs ([journal](outage-recovery.md)).

### A throttling leader

In `throttling-leader --wan`, with 7 members at 3,000 entries/s, the lying leader was replaced after 2.6 s and the slowest honest member waited 2.0 s (one run).

### Fourteen stalling liars in a row

In the `stalling-*` schedules, the next 14 candidates each stall their term. **Release 0.2.0 missed P8 in two of the five**, with `--wan` and one run each: members waited 13.0 s in `after-second-block`
and 15.6 s in `after-escalated-bundles`, and 7.1 to 9.6 s in the others ([journal](stalling-liars.md#the-result-in-release-020)). Every append was saved.
Today's [timeouts](../docs/pacing.md#timers) have been measured against these liars only [in the simulator](measurements-moved-from-the-manual.md#simulator-scenarios).

## Merging the two runners

**Problem.** Schedules and the promise check's plans each had an event type, checkers for P1 to P8, a fault recorder, and code to signal
nodes, change disks and write lies. The copies had drifted: each verdict had checks that the other lacked, and the plans' lying node did not
pass on messages from sibling shards, so a lie that needs them did nothing there.

| Decision | Rejected |
|---|---|
| `checker` keeps only its verification code, and `testkit` depends on it. Maven now enforces its independence too | Moving the schedules into `checker`, which would keep the whole product on its class path |
| The format is that of `bench --history`, whose lines are unchanged, plus the checker's `sent` and `Fault` lines. `Fault` keeps its camel case, because operators' files have it | The checker's format: two lines and a whole receipt per append, against 220 bytes |
| Two sources of faults share one `FaultInjector`, one `FaultState` and the launcher | One syntax. A schedule waits for conditions and sees all nodes; a plan's hosts exchange nothing and act by their clocks |
| Two kinds of clients stay, and the verdict knows which it judges. A schedule's clients reach every node, so P7 uses a receipt's signers, and P8 covers members outside the quorum | Only the plans' clients: a JVM per member, and none that holds the majority's receipts and asks the minority |

Schedules gained the independent replay and signature library, `ORDER`, and a defect for a node that ignores SIGTERM. They keep the product's audit of each log. Plans gained
microseconds in P5, the check that no ban is lifted, and P8's stricter rule: the second failure of a member that joined the quorum late does not restart the 10 s.

**What it cost.** The pause during `back-up` or `clone` is now a recorded fault, so it restarts P8's time. Without logs, `testkit check` no longer compares
the entries of reads with those of appends, and knows only the keys of genesis. With logs, it needs sealed segments. It takes `Fault` lines instead of `conditions`
lines. Checking 202,146 appends and four logs took 8.9 s instead of 6.8 s (one run each).

**What it saved.** 432 lines of main code, because most of testkit's checks were not duplicates, and moved into the checker.

**Wrong on the way.** The checker compares the operations of one report with no clock error, which is wrong for the merged histories of several machines.
And a node seals no segment without entries, so an unused shard at first violated P4.

The two P8 misses in [testing.md](measurements-moved-from-the-manual.md#fault-schedules) (e00024ee) do not come from the stricter rule. In `slow-bare-quorum` the wait was 12.1 s from the end
of all faults, where the old rule began. With 45 members, the step `await-append 30s` failed by itself.
