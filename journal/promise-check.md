# The independent promise check

## Problem

Testkit's checkers were written with the product, and verify with the product's own code. A mistake in a shared encoder, in the quorum
rule or in the reading of a promise would pass both. Their clients also sit outside every partition. The check had to share
none of that code, use only the documented interfaces, and work on 45 machines without collecting their logs.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Language | Java, so that the workload can use the client library and the build needs nothing new. A test forbids the verdict packages to use other modules | Go would have repeated `verifier/`, and `bin/test` skips Go where it is missing |
| Signatures | Bouncy Castle; the product uses AWS-LC and its own tables | The product's provider, which would share its mistakes |
| Where to check | Each host checks its own history against its own log, and reports about 150 KB | Collecting everything: a receipt is 4.5 KB at 45 members, so half a million entries are 2 GB, besides 45 logs of 0.5 GB |
| Coordination | A timed plan that each host follows alone, and resumes after a reboot | A controller: it needs a command channel, which power losses and partitions break |
| Seeing a node's stale answer | A new client for each probe, limited to one node | A long-lived client presents its newest checkpoint and fails over, which hides the mistake |
| Fault times | Each change has an interval. P7 uses the faults that were certain, P8 those that were possible | Single timestamps, which make either check unsound |
| P8 | Per member, and the 10 s restart only when the quorum loses a member | The first version restarted them at every recorded event, so a client restart elsewhere hid a stall |

Restoring every disk (`beyond-the-fault-limit.txt`) shows that the whole chain detects real loss: 299 receipts violated P2, 410 checks P3, 6
reads P5 and 339 appends the order.

## What it found in the product

- **An interrupted `append` could not continue** while another client of the same `client.toml` ran. That client had taken the lowest free
  stream, which was the one that the resume file named, and every rerun exited with 3. Nothing was lost. Fixed in `b82aeca`.
- **On busy two-core hosts a shard of 45 stays congested, flaps and misses P8.** The causes are in [busy-hosts.md](busy-hosts.md). Pauses of up to 14.6 s remain there; see the runs on 45 machines, below.

## Wrong guesses and mistakes of the check

- 54 entries "never sent" were a liar's own: `CONFLICTING_ESCALATIONS` certifies a client and appends. A member that lied may now have
  entries of other client numbers.
- A pause of 11 s looked like a P8 violation. The runner had marked a restored node as ready, from its previous process's answer.
- Random kills of `append` within 6 s never let it finish on a slow machine. Its lifetime now grows with each attempt.
- An equivocation went without a proof while one of three honest nodes was down. The other two kept committing, so the second chain
  presumably went to the absent one. The step now needs all peers reachable.
- A liar of the old release exited on a lie that it did not know. Liars now always run the new one.
- `umount` failed once, probably because a child that another thread had forked still held a descriptor. It is retried.
- Four cores of a machine with a load average of 80 to 460 are useless for liveness: a JVM took up to 68 s to listen. Of 13 random runs there,
  one stopped at the `umount`, two hit the first two mistakes above, and four failed P8 or the deadline for retried entries. Seeds 9, 12 and 13 of
  those four were repeated with priority: 12 and 13 passed, and 9 found the `append` bug. No run violated P1 to P7.

## The first run on 45 machines

Commit `1bc4fb7`, 3,000 entries a second, `forty-five-machines.txt`. P1 to P7 and the order held for 509,747 entries. **P8 failed** in 159 of
1,447 periods, with pauses of up to 19.5 s, and the shard went through 33 terms. 3,072 retried entries missed their deadline, and two nodes on
saturated hosts had not caught up when their peers stopped.

The pauses began before the first fault, so it was repeated without faults:

| Load, 3,000 entries/s | Blocks | Elections | TCP sent by one node | Idle processor time |
|---|---|---|---|---|
| The check's workload, 35 s | 103 | 4 within 5 s, all `CENSORSHIP` | 301 MB; about 200 MB on most | 0 to 27% on four hosts |
| `bench`, 21 s and an idle half minute | 614 | None | 3 MB | Not measured |

A probe read from its member's last receipt to the end of the log, so the further receipts lagged, the more it read: about 6 MB/s from each
node, half of it through the machines' tunnels, which use the same two cores. The first response was to bound the probes (`a23bc99`). That
changed a failing test instead of the system, so it was reverted, and nodes now pace readers while blocks are slow (`98b3851`).

## The second run on 45 machines

Commit `65879e7`, with that pacing, and beside it a shard with the bounded probes; `docs/promises.md` has the figures. **Both failed P8, so
the bytes read were not the cause, or not the only one.** The guess rested on one comparison with `bench`, which differs in many ways. Receipts
a second and their median time, by the 10 s in which they arrived:

| Second | Original probes | Bounded probes |
|---|---|---|
| 10, before any fault | 1,185; 8.5 s | 1,237; 8.5 s |
| 40 | 1,179; 7.4 s | 1,152; 7.5 s |
| 120 | 323; 7.0 s | 3,158; 1.8 s |
| 180, with liars | 1,209; 7.4 s | 1,624; 7.4 s |
| 250 | 3,031; 1.3 s | 2,763; 0.5 s |

Both carried the full rate at the end, so congestion is a state that a cold start or an outage enters and that is slow to leave. Each `CENSORSHIP`
election in it costs more time. Not yet separated: the workload's processor time (a TLS handshake per probe, six a second), its 256 KiB entries
(1.5 a second), the spools' replays, and the backlog that cold nodes meet. The next step is to add these to `bench` one at a time, and to keep
inclusion timers from deposing a leader while every member is slow.

The P6 alarm was a race in the check (see the review below): the runner saw its node lead at 05.479 s, the term ended at 05.490 s, and the lie began
at 05.568 s. No node logged conflicting headers. The 127 late lines are of a gateway that was killed at random on a host at 100%; whether they would
have arrived was not observed.

Six more local runs on four shared cores, late in the work, gave the two false alarms listed above, one pause of 10.4 s at a cold start in which JVMs
took 15 s to listen, one of 14.2 s for a member that led just after most nodes had restarted (seed 402, 7 members, `65879e7`), and two passes.

## Later runs on 45 machines

The plan, rate and limits are those of the second run, with the added handovers. Each row is one run.

| Build | Cores | Receipts | P8: violations, longest pause | Other violations |
|---|---|---|---|---|
| The five loops fixed, nice -10, no class cache for commands | 2 | 712,873 | 2, 11.7 s | 2,919 late entries: one gateway started twice in 266 s |
| Fewer handshakes in the state query | 2 | 710,278 | 3, 10.5 s | 5,173 late entries: two gateways never finished starting |
| No notices, a cheaper start of the gateway; busier machines | 2 | 719,878 | 4, 12.7 s | 685 late entries. One wiped node was still catching up when its peers stopped, so its own member's receipts were reported as missing from its log |
| `a322b08`: nice -5, and peers stay for 90 s instead of 25 | 2 | 661,938 | 31, 14.6 s | 956 late entries |
| The same | 4 | 822,920 | None, 6.2 s | None |
| `e3c13fc`: longer timeouts for a bare quorum, hedged pulls | 4 | 827,768 | None, 7.5 s | None |

**The check passes only after a change of hardware**, to the four cores on which every latency figure is measured. The two-core run stays in the documentation as a failure.
Priority is a trade there: at nice -10 the nodes kept up and the gateways starved, and at -5 the pauses were longer, although one run each cannot show that this was the cause.
The longer stay of the peers lets a node use the 120 s that the check allows it for catching up.

## Seed 402

The shard made 6 blocks a second during that pause, but member 2's backlog entered at 1 to 8 entries per block. During the outage its client had signed one bundle
per entry, and had to get several hundred that had timed out into the log before a new one. A node verified one bundle of a session per round trip between its event
loop and a worker. With a counter in `BundleAdmission`, the same plan on four shared cores showed 43 ms per bundle at the median and 131 ms at p90, while up to 154 waited:
23 bundles a second, and the member sent 17. That run paused for 7.0 s, and one with priority on 32 cores for 5.4 s.

A prototype that verified a session's whole queue in one task did not help where the processor itself was saturated. Four members and their workloads on two cores,
after an outage of 20 s at 270 entries a second, paused for 10.1 and 17.0 s without it, and for 15.9 and 18.8 s with it. Nine starting JVMs on two cores hide the effect.

## Review of the check's corrections

A second model, which wrote neither the product nor the check, read each change that followed a failing run. The limits (10 s, 60 s, 120 s) are those of the first commit.

| Correction | As strict as the promise? |
|---|---|
| A member that lied may have entries of other clients | Yes. Its own admin key may certify them; its workload's entries, and all of honest members, are still checked |
| A restored member is unhealthy until its new process is ready | Yes; it may not vote before. But the end of that fault, or of a lie, was not recorded after a reboot, which would have exempted the member from P8 for the rest of the run. Repaired; the plan for 45 machines did not reach it |
| `append` lives longer with each attempt | Yes. The first attempts still die within 4 s, and the deadline stands |
| P8 per member | Stricter |
| Equivocation only while all peers are reachable | **No.** With one of 44 peers away, the step did nothing and P6 went unchecked. Replaced, below |
| Liars never run the old release | Yes, but random plans now rarely restore an old release's disk under the new one, because the same members lie and lose disks. A plan without lies does that, and passed |
| The remount retry, the late local start, the shorter plan of `PromiseCheckIT` | They change no verdict. The plan beyond the fault limit still violates P2, P3, P5 and `ORDER` |
| Bounded probes | No, and the revert is complete |

**P6.** The runner inferred an equivocation from the metric `is_leader`, which was both unsound and weak.

| Rule | Verdict |
|---|---|
| Excuse a liar whose term ended soon after the step | Rejected: a working detection also ends the term at once, so a proof that never reaches the log would pass |
| Require a proof once honest nodes have voted for both blocks | Rejected: it misses a leader whose term ends before any vote, a bug that the product had |
| The lying node records the headers that it sends, and to whom | Chosen. A term that ends within 400 ms excuses it only if no peer named equivocation as the cause |
| The same, only after 5 s without any fault | Tried first. It excused a real equivocation 2 s after a slow start, which the old rule would have checked. The liar now records which recipients it hears |

Two bugs planted in `Convictions` (evidence is ignored; evidence is never offered to the log) each violated P6 on real processes. A conviction in one log must now be in
every log of every shard. The `equivocate` step no longer exempts a member from P8 while it lasts.

P6 was also rarely exercised. On the 45 busy machines only 3 of 17 `handover` commands started in time to find their member leading. The plans keep those steps, and gain
handovers from the workload's warm client, once a second until someone is banned. Eleven leaders in a row are all honest in 0.8% of the rings of 45.

### Second reading of these repairs

A third model read the repairs in turn. No limit, rate, seed or time of an existing step changed.

| Change | As strict as before, and as the promise? |
|---|---|
| A proof is required for recorded equivocations only | Yes. It excuses only what P6's known limit names, and applies to every lie that equivocates, which the old rule did not. Logs must now also agree on who is convicted |
| The recorder marks the member as a liar | **No.** If a product bug had made a replica propose twice before its first lie was switched on, its ban would have passed as a conviction. That is now a defect, which fails the run |
| An equivocation restarts P8's clock | Yes, as any further fault does; the `equivocate` step did so too. Liars that lead in a row restart it once each, within the step's 5 s |
| More handovers | Stricter: they are not faults, so their pauses count |
| Pruning in the background | Stricter in timing. A wipe or a stop drops a pending command, and as before no verdict requires that anything was pruned |

A run in which no liar leads still passes, with P6 reported as `not exercised`, so a report must quote that line.

## Random plans on one machine

| Commits | Runs | With an upgrade | Failures | Longest pause |
|---|---|---|---|---|
| Up to `a23bc99`, with idle cores or priority | 31 | 17, from 0.1.0 | The `append` that could not continue | 8.0 s |
| `0da681c` and `a7d9131`: seeds 402, 501 to 503, 511 to 513 | 7 | 3, from `0da681c`, so nearly the same code | None | 7.0 s |
| Around `461794f`: seeds 521 to 525, 531 to 535, 541, 542, and 533 again | 13 | 8, from `0da681c` | Seed 533 | 7.9 s |

**Seed 533** (4 members, five runs at once, load average 150): 110 lines of a followed file missed their 60 s. Nothing was lost: started again from the same
directories, the cluster and the gateway logged all 971 lines once and in order. The plan killed that member's workload four times in 42 s, and the gateway needed
6 to 10 s to start. Then the shard had no quorum for the last 26 s, because of a mistake of the check: a runner waited for `archive` and `prune`, and performed its
later steps up to 18 s late. That also kept planned faults from overlapping. Pruning now runs in the background, and the deadline is unchanged. The seed then passed, but with three
runs at once, so that does not separate the two causes.

## After congestion control, measured timeouts and hedging

A model that wrote none of these mechanisms compared the promises of the requirements, the README and the manual with `docs/promises.md`. Seven had no row: behavior under
saturation, short pauses and resets, false measurements, central leaders, unusable certificates, catch-up, and hedging.

### Runs on one machine

The 32 cores were shared, at load averages of 20 to 160. Every promise that a run exercised held, and each random plan led to a conviction.

| Commit | Plan | Members, shards | Entries | Longest pause |
|---|---|---|---|---|
| `51ec104c` | Seeds 9101, 9102, 9103 | 7, 1; 4, 1; 4, 2 | 56,270; 113,506; 36,393 | 2.9, 4.0, 6.2 s |
| `c42cad53` | Seeds 9104, 9105 | 7, 1; 4, 1 | 49,326; 249,114 | 4.8, 4.4 s |
| `c42cad53` | `lying-followers.txt` | 7, 1 | 81,642 | 3.7 s |
| `98618f23` | `narrow-links.txt` | 7, 1 | 160,423 | 3.5 s |
| `98618f23` | Seeds 9106 to 9109 | 7, 1; 4, 2; 5, 1; 4, 1 | 42,995; 57,277; 70,605; 77,217 | 2.4, 2.2, 3.0, 3.0 s |
| `3fa37751` | Seed 9110; a plan with `THROTTLE`, `CENSOR` and `MUTATE` | 7, 1; 4, 1 | 49,578; 111,612 | 4.1, 2.1 s |
| `35e523ca` | Seed 9111, `narrow-links.txt`, `lying-followers.txt` | 7, 1 | 36,626; 164,160; 82,153 | 4.7, 5.5, 5.8 s |

### New lies

Each lie came from reading a mechanism for state that a faulty member can set. Figures are simulated, on the wide-area profile, one seed each unless noted.
With the lies added to the draw, 41,808 new seeds (2,000 from 913000000, 33,645 from 914000000, and 6,163 from 915000000 at `35e523ca`) violated nothing.

| Target | Lie or fault | Result |
|---|---|---|
| Repair of lost forwards | `FORWARD_GAPS` with `PRETEND_FAST`, 7 members | **A bug.** The leader timed gap requests per producer, so a forged bundle from a lower member number took them: the home node got 1 instead of 29, and its p99 rose from 171 to 810 ms. Timed per sender, it is 168 ms |
| Measured timeouts | 14 stalling candidates, with every sync drawn from 0 to 30 ms instead of 0 to 3 | **P8 is violated** by `STALL_AFTER_SECOND_BLOCK`, and by `STALL_AFTER_TERM_START` with `PRETEND_SLOW`. With one honest disk 30 ms slower, the latter takes 12.4 s instead of 7.1. A hop includes the slowest honest node's work, and each of 14 terms gets at least five. Campaigns draw such disks, but practically never 14 liars in a row |
| Central leaders | `PRETEND_CENTRAL`, 45 members, 8 seeds | **Captured.** After 16 s a liar led in 8 runs with 14 liars, in 3 with 7, and in 1 when the 14 told no lie. No rule can tell forged timestamps from rented central hosts, so the preference is now off by default |
| | The same, and liars that hand over at once; 16 members, 4 seeds | No flapping: five `REMOTE` handovers in 20 minutes, near 9, 76, 210, 478 and 1,015 s |
| Early handover | `DELAY_TO_LEADER`, 16 members | The leader stays; p99 152 ms against 129 |
| | `PRETEND_SLOW`, while the leader's disk or link is slow | **No handover within 30 s**, against 0.9 and 2.7 s. With the leader, `f + 1` peers are slow, so each follower reports a slow hop. Appends took at most 580 ms |
| | Five liars in a row hand over as `DEGRADED` | **The same for a slow link**, since their flags double the backoff. A slow disk is exempt from it |
| Code rate | `WITHHOLD_PERIODICALLY`; with `FALSE_RELAY_REPORTS` and four other lies | No election; p99 310 and 478 ms against 129 |
| Failure detection | `f` members reset their connections for 5 ms to 1.2 s, repeatedly | No election |
| Catch-up | Sources that appear near, with `WITHHOLD_SYNC_REPLIES` or `DELAY_SYNC_REPLIES`; 2 seeds | 2.0 to 2.7 s against 1.9 to 2.1. The guess that they would drag the median reply time up was wrong |
| Hedged appends | Overlapping ranges sent to random nodes, with `REPLAY_BUNDLES` and random faults; 500 seeds | Each entry once, in order |
| | `narrow-links.txt` on real processes: 44 s of limited links, with waits of up to 10 s | Five hedges in the run: one at the start, one about when the last limit ended, three later |

### Forty-five members on busy processors

`next-candidates.txt --wan` with 45 members, at a load average of 80, violated P8 in 13 of 225 periods, with pauses of up to 31 s and one term. The shard saved 240 to 770 of
1,000 entries a second, also before the partition. Each member got an equal share, so the busiest ones queued.

The simulator shows a cliff there. At a processor speed of 0.07 the bare quorum carries all 1,000 a second; at 0.05 it carries 150, after 15 terms. The loop delay is measured only up to 50 ms,
so a longer wait for the processor counts as a queue in the network. Nodes then pace at about 3 Mbit/s, and blocks shrink to 37 KB per 250 ms.
Ignoring the queueing delay while processors are saturated gave 1,000 a second and no election at 0.05, in three seeds. But at 0.04 it gave none instead of 140, presumably because pacing also sheds processor load.
On real processes, one run each, the longest pause was 8.7 s with that change and 12.9 s without. It was not adopted: the runs are noisy, and links and processors that saturate together were not tried.

### Review of changed tests

| Change | As strict as before, and as the promise? |
|---|---|
| The sweep's `recovery` waits for the entries that queued behind the backlog (`90e358f4`) | Weaker than before, and as strict as the target: those entries are a backlog too, and get only their count over the fixed capacity, rounded down |
| Two sweep cases check a median (`ee8eb1df`) | **No.** Both check the p99 again. Of seeds 1 to 8, one of the first case and three of the second miss it, with 2.0 to 3.2 s, and one of those also misses the throughput |
| `deposedLiarLeaves…` starts its clock after the first liar's term, and allows 10 s instead of 15 (`f562e0b5`) | Stricter for the other 13, but **nothing bounded the whole outage**. Now every append must take under 10 s |
| `TimeoutFunctionTest` expects a cap of 2,590 ms instead of 2,970 (`2bc6d724`) | Yes: an exact value, and the documented one. An earlier change had dropped the case of exactly `f` failures, which is back |
| `AppendTest` waits until all nodes are probed (`1516ea26`) | Yes. It waited for the nodes to refuse, not for the client to learn of it. The assertions are the same |
| Scenarios with false round trips first wait for a settled leader | **No**, because of the capture above. With the preference off, they have their original text again |
| `PullScenarioTest`'s lower bound counts all short ranges; `LateEvidenceFuzzTest` hands over until the liar leads; `oneHandoverMoves…` counts from the first term | Yes. Each only establishes that the case occurs |
| `PathSamplingTest` expects a loss rate of 0.25 instead of 0.125 | Yes: an exact value of a changed rule |
| `SlowLeaderRun` times the end of the first liar's term, not a successor's checkpoint | Yes for the liar's replacement, which it claims to time. The longest wait is measured separately |
| The checkers ignore the 8 bytes of a session nonce; two `ClientCommandsIT` cases expect success | Yes. The independent checker does so only from ledger version 3, and an exact log is a stronger expectation than a refusal |
| One verdict for plans and schedules | Stricter in P5, P6 and P8. But **a member's empty final log skipped P2 and P3**; restored, with `ClusterCheckTest.catchesAnEmptyLog` |

## Forty-five machines at 1eb23bfe

The whole of `forty-five-machines.txt`, on four cores each: 1,118,406 receipts, two convictions, and P1 to P7 held. P8 was violated in 31 member periods, with pauses of up to 12.5 s.
The six that the verdict printed lie in the plan's last part: five honest links are capped at 40 Mbit/s from second 320 to 332, and the 14 liars stop voting and relaying at 324, so the quorum needs those five.
Seven terms ended within 4 s of the cap's end. The wait was not traced. 80780e86 stops the progress timer in that situation, and has not run on these machines.
