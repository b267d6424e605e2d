# Congestion on busy hosts

## Problem

The [promise check](promise-check.md) failed P8 on 45 two-core machines at 3,000 entries a second: receipts took 6 to 9 s from the cold start on, and honest leaders
were deposed for censorship before any fault. Two guesses had been wrong: that readers caused it, and that censorship timeouts starting a stalled run did. Both
came from logs that show only elections.

## Method

A temporary build wrote one line a second on every node: bytes and messages by type, block times, queue sizes and timer lateness, beside each thread's processor time.
The check's workload ran without faults for about a minute per build. Each row below is one such run on the same machines, so only large differences mean anything.
Five machines also run a gateway and `append`, and have no idle time at all.

The first table explained most of it. **For 3 MB/s of load, home nodes and peers sent the leader 20 to 70 MB/s.** Nothing was slow by itself; there were five
loops in which delay creates traffic or work.

| Step | Loop | Change | Effect |
|---|---|---|---|
| 0 | | | 22 terms in 60 s; 1 to 3 MB/s saved; a backlog of 20 MB that never drained |
| 1 | A fair share was at least 128 KB/s per member, which a shard below 5.8 MB/s cannot give. So everyone escalated 128 KiB, and 44 peers each sent the leader a copy | Peers send a notice, and the leader requests what it lacks. No minimum share while saturated. A first escalation has one bundle | 2 terms; 3.5 MB/s to the leader; the backlog drained after 27 s |
| 2 | Ten lagging nodes timed out on replies that waited in their own sockets, and asked again | A window and an adaptive timeout for payloads. Also batched verification of bundles, and fewer bundles from clients | Payload replies fell from 3.5 to 0.5 MB/s per node. The same nodes still lagged |
| 3 | With 200 pending blocks, each message advanced the whole replica, and each status drew 44 replies | Advance once per turn when far behind; rarer statuses; one TCP read per turn | **No clear gain**: timers 420 to 620 ms late instead of 550 to 920 |
| 4 | Early votes certify a block before anyone has decoded it, so all followers pulled from its only holder: the leader sent 5 to 20 MB/s of chunk replies. A turn of its event loop read 128 datagrams but megabytes of TCP, so its datagram paths stayed closed | Pull early only once `f + 1` hold the block. Read up to 1,536 datagrams per turn. One bundle request per peer in 500 ms. A longer block interval while peers lag | No election; the backlog drained after 16 s; block time 90 ms instead of 360 at the end |
| 5 | On the five full machines the event loop got 12% of a core, one share among a dozen runnable threads | Nice -10 for the threads that a vote waits for | Those nodes lagged by 0 to 38 blocks instead of 56 to 284 |

Priority alone, tried before step 4, let two of the five keep up. It takes processor time from the other programs on the host, which exposed the gateway's start-up cost.

Step 1 sent notices without a limit on the leader's requests. A cold leader's connections were so far behind that every notice overtook its escalation, and it
requested 480 copies a second. That is why step 4 has the limit.

## Notices were a mistake

A review by another model broke them in the simulator in three ways. All three violated one rule: a node may complain only about a bundle that it has itself sent to the leader.

- Liars escalated a different producer to each follower. The limit on requests then left every follower with a timer for a bundle that it had never sent.
- Liars filled the leader's own queue with escalations that conflict with proposed bundles, and the leader took each notice as answered.
- A leader of the previous release dropped notices, so one hidden escalation deposed it.

Notices are gone again. What had mattered was that the leader queues an escalation at once, and that few are sent. Peers now offer a copy later than before, mostly at the
end of their period, and not while the member has its share. The same reader showed that one-bundle escalations under slow votes let a leader hold a member back for 15 s,
so a repeated escalation is always full size. `EscalationScenarioTest` has the four attacks.

Because a leader now queues escalations at once, the liar that should propose only empty blocks began to serve them, which ended the stalled run and made its test take 14 s.
That liar was changed to drop escalations as well, which [hid a stronger attack](stalling-liars.md#a-changed-test-hid-a-stronger-liar).

## Options not taken

- **The leader acknowledges each escalation**, and peers send copies without that. It needs no extra round trip when an escalation is hidden from the leader, but
  under congestion the acknowledgement is late, and the copies come back exactly when they do harm.
- **No minimum share at all.** A leader could then throttle every member alike. Saturation is judged by Little's law instead, with the block time capped by a
  round of votes, in which the leader has no part.
- **A snapshot for every node a few hundred blocks behind.** It would vote sooner, but the gap is filled from one peer at a time, and reads of it are refused meanwhile.

## After a power loss of every machine

With faults, the longest pause fell from 33 s to 11.7 s. Both remaining violations followed the restart of all 45 machines. A client's query for its sequence
number opened 15 more connections each second while the shard was down, and started again after its timeout: 90 TLS handshakes on a cold JVM with a quarter of a core. It now widens
slowly and keeps its connections. The next run gave 10.5 s, spent in draining the backlog while home nodes resent about half of what they had sent. They now allow for the leader's queue.

A profile of the first 15 s has no single cause: the compilers take a third, class loading and start-up an eighth, and the event loop runs a quarter of its time in the interpreter.
[promise-check.md](promise-check.md) has the later runs.

## The same loops on idle hosts

They were also behind three other open results. On 45 four-core machines, one run each:

| | Before | After |
|---|---|---|
| A cold start at 12,500/s | The lower code rate for a minute, 2.4 to 2.5 bytes per entry byte | 2.18 bytes |
| 13 or 14 members return at 12,500/s, worst p99 of a second | 0.8 to 2.9 s, at MTU 9000 | 376 ms, at MTU 1500 |
| 50,000/s for 45 s | About 21,000/s, falling to 13,000 | Rising from 28 to 45 MB/s |

## The cost of priority

At nice -10, a gateway on the same saturated machine added 127 to 1,640 ms at p99, against 8 to 36 ms without. The default is therefore -5.
