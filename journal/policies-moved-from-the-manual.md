# Policies and reasons that left the manual

[The shorter manual](shorter-manual.md) says what a user can rely on, and leaves thresholds and special cases to the classes that hold them.
This is the overview of those policies at commit 88b972a4, with their reasons.

## The lottery

The candidate normally comes from the ring. Faulty members can be neighbors in it, so a shard of 16 or more members
holds a lottery after a `VERDICT` and while terms fail (`CandidateLottery`). Nodes that disagree on a candidate lose one term, and nothing else.

| Step | Rule |
|---|---|
| Join | Once it sees a complaint or a verdict, failed terms have wasted 720 ms, or `f + 1` peers have joined, a node computes its ticket for the next term. The first successor of a failed leader therefore comes from the ring |
| Ticket | The output of a verifiable random function (ECVRF, RFC 9381) of the member's signing key on the shard, the configuration's hash and the term. A member has exactly one, and nobody else can predict it |
| Relay | A node broadcasts the lowest valid ticket that it knows: when that changes, before each suspicion, and once per retransmission time |
| Winner | With tickets from `f + 1` senders, the lowest ticket's member is the next candidate. It must be eligible, not convicted, and not the leader of the newest checkpoint. Strikes and bans apply as usual |
| End | A term that lasts 5 s cancels the lottery, until a verdict. After more than `f` failed terms the ring decides again, since it also reaches members that are not eligible |

A liar can hide its ticket or show it to a few nodes. That matters only if the ticket is the lowest, and then costs the term that the liar would have led.
With 14 liars among 45 eligible members, they win `k` lotteries in a row with a probability of at most 0.32 to the power of `k`: 3% for three, 0.3% for five and 0.001% for ten.
That assumes a configuration hash that they did not choose. A liar that rotates its key can try many hashes, and so improve their tickets for a few terms of that epoch.
The base is 0.47 if 14 honest members are down or excluded.

## Keeping evidence

Two headers that one leader signed in one term, and that cannot lie on one chain, are a self-contained proof: equal
heights, adjacent heights that do not link, different term starts, or a block after a handover flag. Every chunk carries its
header, and a node that sees a prepare vote for another block at a known height fetches that header (`HeaderRegistry`).
When a term ends, a node broadcasts the headers of the blocks that it had not yet stored and prepared.
A node that verifies a proof syncs it, relays it, and never gives the signer a term vote, prepare vote or commit vote again.
A node that knows a ban only from a snapshot asks one peer a second for its proof (`EvidenceSync`).

The two headers may reach different honest nodes, any time apart (`EquivocationDetector`):

- A node keeps every authentic header until it is committed, across terms, epochs, snapshots and restarts. It syncs a header before it votes for it, with the block
  or, for the newest 32 unstored blocks, in its vote state. It writes a header that no honest node is known to have stored at the next tick of 50 ms, or after a retransmission time if its payload is arriving (`HeaderWriter`).
- It also keeps a header of an epoch that it has not reached, and verifies it once it has that epoch's keys (`UnverifiedHeaders`). There is room for `256 n`; beyond that, the sender with the most loses the furthest ahead.
- Every header is compared with the committed headers of its term. The node knows the range and the last header of each term that it has committed or read, which decides most cases at once (`TermIndex`).
  The others need blocks from its log, which it reads for each sender in turn, and for at most a tenth of the time.
- Once the log has passed a header without it, the node offers it to all peers, which do the same. The offer is repeated at intervals that double from 500 ms, and after each restart.
  A node offers at most two headers a second, and only while it commits blocks. The tips of held chains alternate with their other headers. Within each kind, proposed headers get every second offer, and the groups below take turns for the rest (`OfferScheduler`).
- `audit` compares the same headers across data directories and archives, and any client can submit a proof.

For each signer a node keeps 256 headers that arrived as an elected leader's blocks (`ProposedHeaders`). The excess and all other headers share room for `256 n`,
in groups by what they wait for (`ComparisonQueue`). When it is full, the largest group loses one:

| The header waits for | Grouped by | The group loses |
|---|---|---|
| The log to reach it | Sender | The furthest ahead |
| A read | Sender | The newest, which an honest sender offers again |
| A block that this node lacks | Sender | The first in log order |
| Another uncommitted header, since it conflicts with nothing in the log | Signer | The first in log order |

So headers of future terms, or of terms that their signer never led, do not keep a header from being compared with the log, and no sender displaces another's. Stored headers count as one sender's after a restart.
A node keeps the signed headers of the blocks that it prunes, until they expire. If no node has the committed header, only an audit of the archive finds the pair.

## Lag

A node's *lag* is the age of the oldest certified checkpoint that it has not reached. Every node classifies its peers and itself by it (`ProgressTracker`).

| State | When | Effect |
|---|---|---|
| `CURRENT` | The lag is at most 250 ms and 4 hops | It counts toward the quorum's figures and `k` |
| `LAGGING` | At most 2 s and 4 hops | It gets chunks only while its path is not congested. It refuses appends, so that its clients use another node |
| `CATCHING_UP` | More | It gets no chunks, and fetches whole blocks |
| `UNREACHABLE` | It has been silent for 1 s, or its connection has closed and a new one is refused | It is passed over as a candidate |

## The block rate

Most of a node's work is per block, so the leader cuts blocks less often where that costs few entries any time (`BlockSchedule`).

| Condition | Interval | With 45 members |
|---|---|---|
| 13 MB/s or more, or the last block had at most one bundle | `5n / 9` ms | 25 ms |
| A lighter load | Longer with the square root of the difference, up to 2.5 times and 62 ms | 40 ms at 5 MB/s, 62 ms below 2 MB/s |
| Over `f / 4` peers lag, which is all that pretended lag achieves | 2.5 times | 62 ms |
| Blocks or events queue, or links are narrow | A quarter of the blocks' wait, 12 waits for a processor, or a block's time on the link | About 125 ms at most |

## Congestion

Overload causes backpressure, not elections. The pace is the quorum's: slower nodes fall behind and catch up later.

| Mechanism | Rule |
|---|---|
| Pacing (`CongestionController`) | A node has no limit until a queueing delay of 25 ms or a loss above 5% shows congestion; at a known bottleneck, 10 ms, or twice the random loss and 1%. Its rate then falls below what the peers received, and rises by up to a quarter per round. The delay is the median path's, or the quorum's as far as blocks are late |
| Other flows | A delay or loss that slowing down does not reduce is no congestion. A delay alone leaves a node half of what it has delivered. In a standing queue of up to 150 ms, a leader reacts only to loss, up to half of its followers' rate |
| Priority (`SendQueue`) | Control messages and votes, forwarded bundles, new chunks by height, repairs, history. A message that is queued already, or that its recipient no longer needs, is dropped |
| Replies (`ReplyShares`) | Each peer has a share of the rate for what it requests. Beyond it, control replies are dropped, and repairs wait with the history |
| Windows (`BlockWindow`, `DeliveryWindow`) | The blocks in flight, and each home node's bundles at the leader, are limited to what was recently delivered in a few block times, which covers slow processors and disks. A slow peer that the quorum needs, or slow syncs, add up to 600 ms to a block's expected time. The leader cuts no block while its uplink is busy or an earlier block is overdue |
| Queues | A home node queues up to 24 MiB for its own member and 4 MiB for each other one, then refuses with a retryable error. The others share 24 MiB, beyond which each keeps 1 MiB. Its window starts up to 39 times smaller after processors were saturated |
| Redundancy | It never rises under saturation. Otherwise votes and short chunks get parity while fewer than six nodes are spare, or certificates are missed (`VoteParityPolicy`) |

## The code rate

A node sends about `(n - 2) / k` bytes per payload byte, before parity and headers. Figures are for 45 members.

| Rule | Effect |
|---|---|
| The leader sets `k` to 75% of the current followers, or 85% while the quorum's processors are saturated (`CodeRatePolicy`) | `k` is 33. The 11 spare chunks cover packet loss and the slowest relays |
| A node whose block is overdue, or that has fewer than `k` usable peers, lowers its limit to 85% of its relays and reports the absent ones. Each second the limit moves halfway up to what was delivered | `k` stays within the limits of a quorum of the voters, and is at least 24. Limits are ignored under saturation |
| When `f + 1` nodes report the same absent relays, the leader gives their chunks to substitutes (`ChunkRepairer`). After a round with over 25% loss, it repeats the datagrams of blocks that at most `f` nodes hold | Blocks in flight decode about three hops later |
| A node checks a relayed chunk's path only if decoding fails, and for a minute after a false chunk | False chunks count as absent |
| A node omits as many copies of its chunk as its member's share of the log times `k`, and every eighth from or to a saturated link (`RelayBudget`) | Busy and small members relay less. This is off with fewer than 13 members, and while `k` is below the quorum |

## Catching up

A node fetches what dissemination did not deliver (`StateSync`). It asks for *ranges*, which are consecutive headers that end at a certified checkpoint, and then for their payloads
from several peers. It holds at most 24 MiB above its checkpoint, unless the next checkpoint is further (`MemoryBudget`). All requests, retries and *hedges* (requests to a second
peer while the first is late) share one window, which follows the delivery rate (`RequestScheduler`). After a pause of the process, the window starts at the payload that the node
would have received meanwhile, for at most a second (`PauseMeter`).

It continues from a certified snapshot, and fills the gap later, if it is over 10,000 blocks behind, if `f + 1` peers lack the history, or if the shard has stopped and the backlog
would take over 2 s more (`SnapshotSync`). A snapshot must be certified in the node's epoch or a later one, by configurations that extend its own.

## Censorship

The leader fills a block by fair queueing, so a flood delays only its own member (`BundlePool`). A block takes one run of consecutive bundles per producer, from at most 16 producers of a member.
A bundle is *late* once it has waited a turnaround. Time behind a gap, or for up to 6.4 s behind its member's other producers, does not count.

| A late bundle's home node | When | Effect |
|---|---|---|
| *Escalates* (`Escalator`) | Unless the shard is overloaded and the member gets half of an equal share (`MemberShares`) | All peers get the bundle, one at a time. Each offers it to the leader before it suspects, so nobody can frame a leader (`InclusionTimers`). This guarantees a bundle every few seconds |
| *Complains* (`ComplaintPolicy`) | After a second, or under overload after 9 minutes. Only for its own member | Its report forces a handover, and the lottery selects the successor. This restores the member's full rate |

Each node computes one `Load` per tick. The shard is *overloaded* if the log takes about 30% of what the followers' measured links or disks allow, their processors or this node's link are saturated, votes
were late in the last 4 s, or the throughput is rising steeply. No follower can measure the leader's capacity, so this is a guess. A wrong one costs a handover, or postpones it: after four forced handovers that did not help, a node assumes an overload.

## Timers

Timeouts are built from measurements that the leader does not control (`TimeoutFunction`):

| Quantity | Length |
|---|---|
| *Hop* | Half of the quorum's round trip, plus its time for a computation and a sync: about 30 ms in a wide area |
| *Transfer time* | What the quorum's links and disks need for the bytes in flight or ahead in the queue. Near zero on fast links |
| *Slack* | 720 ms. Failed terms use it up, down to 1,680 ms divided by `f`, so faulty leaders in a row share one allowance. After `f + 1` of them it doubles with each, up to 2,500 ms. A handover after a stall or an escalation counts as a failure. A term that lasts 5 s restores it |
| *Turnaround* | 720 ms, 4 hops and the transfer time; 250 ms more in an idle shard |

Timers 1 to 7 stop while the node is paused, its disk is stalled, or it hears less than a quorum (`HealthClock`). They also stop, for at most 5 s, while a block lacks only the votes of nodes
that are catching up or have full links (`StragglerDetector`). After two failed terms that have wasted 2,160 ms, and up to the `f`-th, they are *strict*: they leave out the node's own disk, and stop for no straggler in a term's start.

| | The node waits for | Timeout | Then it |
|---|---|---|---|
| 1 | An election | Slack, 3 hops and the transfer time; at most 5 s, like 2 and 3 | Suspects |
| 2 | The term to run | Slack, 5 hops and the transfer time | Suspects |
| 3 | The next commit | The same, plus up to 500 ms for an idle block. While processors are saturated and no term has failed, also twice the recent time between checkpoints, up to 2 s | Suspects |
| 4 | Any message from the candidate or leader | 550 ms and a hop; 1 s more for the leader of a shard that is not busy | Suspects |
| 5 | Its own slow disk or lag to end, while `f + 1` peers suspect | 2 s | Suspects |
| 6 | The log to take a bundle that was submitted to it | A turnaround | Escalates |
| 7 | The log to take an escalated bundle or a record | Two turnarounds; after a failed term, a slack and 4 hops from its offer; if strict, a slack and 6 hops in all. It stops while the member has its share under overload, and for up to 5 s while full links or queues hold up the blocks | Suspects |
| 8 | Its member's bundles to be on time, without overload | 1 s, after a term's first 2 s; 5 s if they are up to 200 ms short of late | Complains |
| 9 | Any member's bundles to be on time, under overload | 9 minutes | Complains |
| 10 | As leader: a write, while most members' hops are under half as long | 500 ms | Hands over |
| 11 | As leader: a new constant delay on its link to end | 500 ms | Hands over |
| 12 | As leader: to be no slower or more cut off than most | 4 s; 10 s if liars could fake the comparison. Handovers by 11 and 12 are 1 to 16 minutes apart, unless the load of leading cannot be the cause (`ImpairmentHistory`) | Hands over |
| 13 | An answer or a checkpoint | 100 ms and 2 hops. About one hop if few votes or chunks are missing, and twice as long for a forwarded bundle | Repeats its message |
| 14 | A message from a peer, which sends a heartbeat at least every 250 ms | 1 s | Counts it as unreachable |
| 15 | As leader: entries | 250 ms; 500 ms in an idle shard | Cuts an empty block |

A home node drops a bundle after 30 s, once the log has taken nothing of its producer for 10 s. A node ignores a peer for 5 s after a message that no honest node sends, but still checks its headers for equivocation.

## What liars can do to the scores

With at most f liars, a lying leader included:

| Attack | Result |
|---|---|
| Rate a healthy node lagging | No effect, unless enough honest peers agree (9) |
| Call the leader slow | Four handovers per liar, and then one an hour, without a strike. Each lottery elects a liar with a probability of at most 0.32 |
| Rate a lagging accomplice fresh | No effect, unless enough honest peers agree (9) |
| Report early, repeatedly or for a future window | A window still needs honest reports (17), each sent 2 s after it opened |
| Claim a rolled-back disk | A new term with the same leader, once per liar and day |
| Stop reporting | The honest nodes close windows and reach verdicts alone |
| Report a false clock | The median lies between two honest clocks |
| Omit reports as leader | Can delay or lose a verdict, never cause one. A report that stays out of the log makes nodes suspect the leader |
| Behave well for weeks, then lag | The score is capped, so 3 windows still exclude it |
| Offer old checkpoints of another shard as anchors | No effect: only an anchor that covers the checkpoint for which a node's timer runs resets that timer |
| Offer every checkpoint of another shard | An honest leader logs at most one anchor per shard and second, the newest |
| Omit anchors as leader | The followers offer theirs in growing groups, and each then suspects the leader. Once a quorum does, the term ends |
| Register clients, open streams or revoke clients without end | Each member has its own limits |
| Withhold or fake support for a ledger version | Activation waits until the operators waive that member. No honest member is left behind unless they do |
| Rotate keys | Scores, strikes and bans stay |
| Lag on purpose to fill the f exclusions | Releases suspended or less lagging members, never banned ones |

## A node's threads

One process is one member's node in one shard.

```
 peers, siblings, clients
        |  transport: Endpoint, Mesh
   Dispatcher ------- CrossShardRelay
        |
   ReplicaSession: Replica, ClientService, LogStore      replaced by ReplicaSupervisor after a failure
```

| Thread | Count | Work |
|---|---|---|
| `replica` | 1 | Sockets, TLS and the state machine, with no hand-off between them. It, `compute-N` and the writers have a raised priority |
| `compute-N` | Cores minus 1, at most 4 | Signature checks, hashing and coding. With one core, the `replica` thread does them between events |
| `decode-N` | 1 | Decoding long messages |
| `read-N` | Up to 4, on demand | Disk reads for clients and peers |
| storage | See storage.md | Writes and syncs |
| `history-*` | Up to 3 | Scrubbing, repair, and serving segments to peers |
| `custody*`, `coded-read-*` | 1, and up to 12 under a policy | Coding and repairing, serving, scrubbing and challenging fragments; pages of coded history |
| `indexer`, `index-merger` | 2 | The lookup index |
| `main` | 1 | Opens the store, replaces a failed replica, reloads keys and certificates |
| `monitoring-N` | On demand | HTTP |
| `*-warmup`, `table-builder` | Short-lived | Getting hot code compiled, and building the tables for Ed25519 checks |

The core count is the JVM's, so `-XX:ActiveProcessorCount`, `taskset` and cgroup limits all apply.

### Failures

| Event | The node |
|---|---|
| A malformed or invalid message | Counts and drops it |
| An overlong or unrequested message, or a flood | Skips it unread, or defers its sender |
| A failed write or sync | Discards the replica, so it signs nothing. Once the disk works, it starts a new replica with a new boot id from what the disk holds |
| An exception in the replica | Does the same, since the state in memory can no longer be trusted |
| The heap is exhausted | Exits |

### Between shards

A node talks to its own member's nodes in the other shards (siblings), and to no other node outside its shard. Once a second it sends
them its newest certified header, if the tree, epoch or bans have changed. From a sibling's header it sees what that shard lacks:

| Record | Rule |
|---|---|
| Evidence | Offered every second until the sibling's header lists the ban |
| Configuration | The next one is offered every second until the sibling's header has its epoch |
| Anchor | Every 5 s the leader offers the checkpoint of each shard that has grown. However many the members offer, it logs at most one per shard and second. If it offers none, for example because its sibling is down, the followers do, in groups of 1, 2, 4 and so on at 3 s intervals, and suspect a leader that omits theirs. An anchor older than the checkpoint that is due delays nobody |

Every record is verified by the shard that receives it.

## The client's failover

| The node | The client moves on | And avoids that node for |
|---|---|---|
| Closes the connection, is recovering, lags behind its shard or lacks a quorum | At once | 2 s |
| Is silent or misses checkpoints, while another node works | After about two receipt times (hedging) | 2 s |
| Stays over 300 ms behind the standby node | After about 2 s | 10 s, doubling up to 10 minutes |
| Gives no receipt, or gives them late | After 2 to 4 s, and up to 6.5 s later if the whole shard is paused | 10 s, doubling up to 10 minutes |
| Sends anything that fails verification | At once | 10 minutes |
| Is overloaded | Only when that becomes a stall; it first shrinks its send window | |

The client leaves a stalled node only once another has answered. It returns home once the home node takes appends and has caught up.

During an outage it dials again after a random delay of up to a quarter of the outage, and at most 1 s. Clients that share a `ClientRuntime` start about 32 handshakes per thread at a time.
If nodes may change their IP addresses, set the security property `networkaddress.cache.ttl` to 1 in your program: by default its JVM keeps an address for 30 s.

## Hedging

A busy producer keeps an idle connection to a near *standby* node. When a bundle is late by the recent *receipt time*, at least 100 ms, it asks both nodes for their status.
It *hedges*, that is, resends its bundles to the standby and continues there, only if its own node is silent, unavailable or has missed two checkpoints.

Beyond a burst of two, hedges resend at most a tenth of the saved bytes, and a producer with over 2 MiB outstanding does not hedge. `getHedgeCount()` counts them.
A node that reports a current status and withholds receipts costs the stall timeout.

## What is one record of a file

**A record is one write to a followed file,** which is known by its inode and creation time. Equal bytes alone never make two records one: both files must
start alike, and one of these must apply.

| Evidence | Saved once |
|---|---|
| A rotation. The file was written before the other was truncated, and has its name with a suffix, or with `.N` or a date before the extension, as from logrotate's `copytruncate`. Such a file waits about 10 s for the truncation | All shared records |
| logrotate's `renamecopy`, while the gateway runs. The same, but the other was open, was renamed to `NAME.tmp` and was then deleted | All shared records |
| A timestamp: a date with a time other than midnight, or a Unix time named `time`, `timestamp`, `ts` or `audit`. One file is the start of the other, as after rsync or a move to another disk, or it is the same file after a rewrite | The shared records up to the last one with a timestamp. If a copy later differs from its original, it is saved whole |

## Events of a followed file

| Event | Result | Gap entry |
|---|---|---|
| It is renamed in its directory, also while the gateway is down | It is followed under any name | |
| A matching name appears with a number or date appended, such as `app.log.1` | It is read too, unless it predates the source | |
| It is deleted, or moved out of the directory | The newest 256 files are open, and are read to their end. One keeps its disk space for 30 s to about an hour after it has left and stopped growing | `file_missing`, unless it was read to its end, has a successor and had no write for an hour. Also whenever a later write is seen or could go unseen, as at a restart |
| It is truncated, rewritten or replaced, as after a power loss | If a record that was read has changed, reading continues after the last unchanged record with a timestamp, or at the start | `file_rewritten` |
| It is a copy | The shared records are saved once | `assumed_duplicate`; `possible_duplicate` after the last timestamp |
| It is any other copy or an excerpt, as from `grep`, `tail`, `sed -i` or a `renamecopy` during a downtime | All its records are saved, so keep such files outside `pattern` | `possible_duplicate`, if it starts with a saved record that has a timestamp, or equals a file that is gone |
| Its last record has no newline | It is saved after `newline_timeout_seconds` (60) without growth; a whole JSON object after 3 s. If it grows later, the whole record is saved too | `record_continued`, if it grows. Outside `jsonlog`, `record_torn` if the file is a copy or has left the directory |
| Its last record is visibly incomplete: invalid JSON, or inside CSV quotes | It waits for its rest, after `newline_timeout_seconds` as a lasting problem. Then, if the file has a successor or has left the directory, it is saved as it is | `record_torn`, if saved incomplete |
| A crash left half a record, or 64 or more zero bytes, before the next record. Or the file starts with zero bytes, as after `copytruncate` if its writer lacks `O_APPEND` | The parts become separate entries, without the zero bytes. Without zero bytes, the boundary is known only before a whole object in `jsonlog`, and before a PostgreSQL record in `csvlog`. A record with over 512 parts is not split | `record_torn`, also for any JSON object that its line does not close |
| It is preallocated with zero bytes, which its writer overwrites, also through a memory mapping | New records are saved as they appear | `file_rewritten`, `record_torn` or `record_continued`, possibly many |
| A record is malformed | It is appended as it is. The gateway logs the file, line and cause | |
| A record is over 256 KiB | A `record_too_large` entry with its SHA-256 and a `parts_key` takes its place. The entries with that routing key are its parts, in order. One that exceeds `spool_bytes` or a third of the free disk space can leave parts under an unused key if it is interrupted or resent. If `kept` is true, `rejected/` in the data directory has an unsealed copy | `record_too_large` |
| It is unreadable, compressed, UTF-16 or UTF-32, a pipe or a broken link | A lasting problem. The other files go on | |

A file's *successor* is a non-empty file that has taken its name, or was created after its last write.

## A gateway's data directory

`init` puts the file `new-store` into it, which states that it replaces no other; the first start consumes that. To use another path, move the directory there. If the member has another
gateway or a program that appends on a stream from 512 on, or has replaced a member that had one, run `init --additional`. Each start compares the directory with the entries of the member's gateways in the log:

| It finds | Gap entry |
|---|---|
| Unknown entries that this directory, or the one that `store_id` names, wrote. Or, at the first start, entries under its own credential and stream | `store_lost` |
| A first start without `new-store`, if the gateway has files or plain syslog | `history_unknown` |
| Another gateway's entries at a first start without `--additional`, or under a credential and stream that both have used. Unknown entries that are pruned | `history_unknown` |

The loss of a store that had saved nothing goes unnoticed if `init` is run again. A restore goes unnoticed if all later entries were under another gateway's earlier credential and stream, or under new ones while the copy is from 95175ef4 or older.

After a change of `client` or `stream`, the gateway first delivers the entries that were already spooled as the earlier producer, so none
is repeated. The next start deletes the earlier credential's copy. If that credential is revoked, expired or lost, the gateway looks up which of
them were saved, also if they are pruned, and appends the rest. A lying node could still submit those, so the shard's spool first waits until all are saved, or until the earlier client is
revoked or its admin key is retired. The log, `/ready` and each 503 then name the client to revoke.

## Expiry of archives

`expire` deletes an archive's oldest segments for good. It needs the directory with the member's admin key, and refuses what the archive's newest retention policy keeps.
`audit` fails such a record as `FORBIDDEN_DELETION`, and warns of one that claims an epoch before the policy.

```sh
auditlog expire --genesis genesis.json --archive /mnt/archive --directory mercy --before-time 2020-01-01T00:00Z --delete
```

Without `--delete` it only says what it would delete. It deletes whole segments whose entries were certainly saved before the time, or
lie before `--before-index` of one `--shard`, and always keeps a shard's newest segment.

In a shared archive it deletes only what every current member under `members/` has expired; otherwise it names the others and exits
with 3. A replaced member's file stands for its successor. A member that leaves, or moves to another archive, deletes its file there, and its predecessor's. In S3 it deletes every version of an object, which takes the permissions
`s3:ListBucketVersions` and `s3:DeleteObjectVersion`. At the first deletion that is refused, as by Object Lock, it exits with 2; that segment and the later ones stay readable.

First it stores an expiry record: the certified header of the last expired block, signed with the admin key. `audit` starts from that
checkpoint and names the member. A deletion without a record, or beyond it, is still `MISSING_SEGMENT`. The record does not name an
archive, so an auditor should check that the member it names is the one who keeps the archive. Proofs of equivocation in expired blocks
go with them, so run `audit --export` first.

The next `prune` on each of the member's nodes copies the record and deletes the indexes that it covers, if its own cutoff is later. The
node then cannot prove those entries, and does not fetch them again. It ignores the record of another member, a predecessor included.
A record hides nothing: queries use every segment that an archive still holds, and `expire` names a segment that overlaps the record's end and therefore stays.

After a lost disk a node fetches expired entries from its peers again, into segments with other bounds. Of the segment in which the record ends, `archive` uploads only the
rest, and `prune` accepts that as its copy. To undo the pruning of that segment, copy the rest back, delete the longer range's `.index`, `.pruned` and `.headers` files, and restart the node.

A retired admin key can still sign, so `archive` and `prune` obey only a record under the member's current one. With any other record,
`archive` copies the segments that the node still has, and exits with 3 for those that it has pruned and the archive lacks. `audit` warns of
a retired key. After rotating an admin key or taking over a predecessor's archive, run `archive` and repeat the last `expire`, which signs the record again.

The record is JSON with `version`, `checkpoint` (a `CertifiedHeader` in base64), `member`, `signed_at_millis`, `signature` (base64) and
`configurations` (as in `configurations.json`). The member's admin key in the last of those configurations signs the line
`auditlog expiry v1`, a line with `signed_at_millis`, and the checkpoint's text.

## The life of a coded range

A range ends at the first block that brings it to `--range-bytes` (256 MiB), 262,144 entries, 8,192 blocks, or one period of log time.

1. One period after its end, each node replays and codes its own copy, at up to 32 MiB/s. It syncs its fragment, reads it back and signs, but only if it lacks no earlier fragment.
2. `q + ceil((n - q) / 2)` signatures enter the log as a custody certificate. With fewer, all full copies stay.
3. Once that is checkpointed and the node has its fragment, it deletes the segments that lie wholly in certified ranges.

A scrubber checks the fragments at `scrub_bytes_per_second`, and each second a node challenges another for a random cell of its fragments. A node rebuilds a lost or damaged one from its peers, oldest first, which downloads `k` times its size.
Until it has all, it deletes no full copy and `status` counts it as a failure.

## What a simulator seed does

It draws a cluster (75% have 4 members, 22% have 7, the rest 5, 6, 10 or 45; 4% have two shards), a network, disk and processor delays, a load,
and in half of the seeds up to `f` liars. Even seeds code every block, however small. A random subset of the faults then strikes for 2 to 8 s, sometimes 40 s. A third of the seeds continue
with exactly `q` members. Last, everything heals while the liars go on lying.

| Part | Faults |
|---|---|
| Network | Delay, jitter, loss up to 50%, duplicates, stragglers of 3 s, an upload limit, two-way and one-way cuts, a slow sender, loss of chosen message types |
| Process | Power loss of one, many or all nodes, also right after a vote is sent; pauses; wall clock offsets |
| Disk | Slow syncs; loss of a suffix of the unsynced writes; pruned history; a wiped, damaged or restored disk; a clone |
| Operator | Handover; key rotation |
| Liars | The lies below; twins, which share a key and talk to different sides of a split |

Liars and rolled-back or cloned members together never exceed `f`. The wide-area network has five sites, 1 Gbit/s per node and 2% loss per
message: votes and chunks are dropped, and other messages arrive a round trip late.

These seeds model no processor load and no queue in the network; the saturation sweep does. The simulator has no model of TLS,
the storage format or the client protocol, and its signatures are checksums. Fault tests on real processes cover those.

## What the history checker requires

A history is JSON Lines (`history.Event`): each append with its outcome, each read, and each fault. Schedules, plans and `bench --history` write the
same format, and the concatenation of histories is a history. During a schedule, the runner reads from each honest node in turn, 50 times a second, and
records the raw answers: the client library's verification and failover would hide a node's mistake.

```sh
bin/testkit check --genesis G [--directory D] [--shard S] [--clock-error-ms 5] HISTORY...
```

This checks the histories of a schedule or of any number of load generators. With `--directory`, which a run with a configuration change needs, it also checks the logs of the
nodes there, which must have been stopped, not killed. A promise with nothing to check is reported as `not exercised`. P7 and P8 assume no faults
but the recorded ones, so describe those that you injected yourself with `Fault` lines.

| | Requires | Planted violations that it catches (`PromiseTest`) |
|---|---|---|
| P1 | Each saved entry lies under a checkpoint with two thirds plus one valid signatures | 29 signatures; another checkpoint's |
| P2 | The longest log holds each saved entry at its index | A lost or moved entry; on real nodes, skipped syncs before a power loss (`FaultScheduleIT`) |
| P3 | Honest logs, checkpoints and reads agree at every position | A forked log; a wrong entry in a read |
| P4 | Each honest log passes the checker's replay and the product's audit from genesis | An altered segment |
| P5 | An answer covers the presented receipt and, by default, every checkpoint that a client held before the read | A read without confirmation; one behind its receipt |
| P6 | An equivocator has a valid proof in every shard, stays banned and never leads; no honest member is banned | No proof; a banned leader; a lifted ban; an honest member's ban |
| P7 | Only a side with a quorum signs a new append or answers a default read | A receipt from a side of 30; a read from a side of 14 |
| P8 | With a healthy quorum, no honest member waits over 10 s until a newly sent append is saved. That time begins once a quorum listens, and restarts only when fewer than a quorum have been healthy throughout. With slow links or disks in the quorum, any receipt of the member counts | A quorum that stays silent for 11 s, also across faults of other members; one member that waits while others are served |
| `EXACTLY_ONCE` | No entry is in the log more often than it was accepted | A repeated entry; one that the client called not saved |

For each period of a schedule, it also prints the latencies and `pause ms`: the longest time from sending an append until it
or a later one was saved. `member ms` is the same for the honest member that waited longest, counting only its own appends.

## The independent check

```sh
bin/check-promises local --directory /tmp/run --members 7 --seed 3    # 3 minutes; needs root, iproute2 and nftables
```

It prints one line per promise: `held`, `VIOLATED` with examples, or `not exercised`. The exit code is 1 after a violation. `--help` lists
the options, such as `--shards`, `--rate` and `--upgrade-from`, which upgrades one member at a time and so needs a build with the same protocol between nodes. The deadlines (P8, and 60 s for a retried entry) need about a free core per member.

The module `checker` shares no verification code with the product, which `IndependenceTest` enforces. It reads
segments, notes and proofs as formats.md describes them, with another Ed25519 library. Testkit's fault runner performs
the plan and records the history.

| Part | Does |
|---|---|
| Plan | Timed steps, drawn from `--seed` or read from `--plan`; `testkit.faults.plan.Step` lists them. A random plan overlaps kills, power losses, pauses, partitions, lies, wipes, restores, pruning, client crashes, a key rotation and an upgrade. Only `f` members lie or lose disks |
| Workload | One process per member, behind that member's partitions: open-loop appends, a spool that replays from its start after each crash, a following reader, and reads from single nodes by clients that know no checkpoint. Some members also use the gateway and `append`, and kill them at random |
| First stage | Replays each member's final log from genesis, and checks every receipt, refusal and read of that member against it |
| Second stage | Compares the logs, and checks freshness, P7 and P8 against the recorded faults. P8 must hold for each member of the quorum, liars excluded, whatever the other members do. A member with a one-way link or a full disk is no part of a quorum. A quorum that needs a slow link or disk may fall behind the load, but must give each member some receipt every 10 s |
| P6 | A lying node records the conflicting proposals that it sends. Every log must convict it, unless no two of them went to a quorum that stayed connected for 2 s |

It does not replay scores, elections or anchors, it ignores gap entries, and it uses neither syslog nor sealing. `PromiseCheckIT` runs a short plan and plants
violations in its record; `ClusterCheckTest` and `VectorsTest` plant the others. `--plan checker/plans/beyond-the-fault-limit.txt` restores
every disk, which really loses entries, and must fail.

## Every promise and its tests

"Check" is the line of the independent check that covers the promise on real processes. All tests run in `bin/test`.
The README's known issues list the open bugs that break a promise.

| Promise | Check | Tests |
|---|---|---|
| P1: saved means a quorum's receipt | `P1` | `AppendTest.receiptWithoutAQuorumIsNotAccepted` |
| P2: a saved entry never vanishes or moves | `P2` | `VotingTrapTest.blockCommittedByOneNodeSurvivesTheLeaderChange`, `CrashTest.acknowledgedWritesSurviveAFailureAtEveryOperation`, `HistoryServiceTest.fillsAGapFromBlocksThatWereUncommittedAtTheSnapshot`, `FaultScheduleIT.promisesHold` |
| P3: honest nodes agree | `P3` | `CampaignTest.firstSeedsPass`, the model |
| P4: one unbroken hash chain | `P4` | `FaultScheduleIT.promisesHold`, `AuditTest.namesTheFirstBadEntry` |
| P5: a read is fresh or refused | `P5` | `VotingTrapTest.deposedLeaderRefusesReads`, `ReadTest.answerBelowTheClientsOwnReceiptIsDetected` |
| One node cannot end a read early, and a reader covers later receipts | | `ReadTest.oneNodeCannotEndTheLogEarlyForAReaderWithoutReceipts`, `ReadTest.aReaderCoversAReceiptFromAfterItWasOpened` |
| P6: equivocation yields a proof and a ban, also after good behavior | `P6` | `ReputationScenarioTest.liarWithAFullScoreEquivocatesAndNeverLeadsAgainInAnyShard`, `LieTest.equivocationEndsInABanEvenIfTheTermEndsBeforeAnyVote` |
| The ban follows however late the two proposals meet | | `LateEvidenceScenarioTest.witnessThatReturnsBySnapshotConvictsTheLeader`, `LateEvidenceIT.storedHeadersConvictTheirSigners` |
| P7: a minority refuses | `P7` | `SplitScenarioTest.bothSidesRefuseWithoutAQuorumAndResumeAfterHealing` |
| P8: a quorum resumes within 10 s | `P8` | `SplitScenarioTest.quorumResumesWhenTheLeaderAndTheNextCandidatesAreCutOff`, `SplitScenarioTest.quorumResumesWithin10SecondsPastFourteenCandidatesThatStall`, `CatchUpScenarioTest.stragglerThatTheQuorumNeedsSkipsABacklogThatItCannotFetchInTime` |
| A leader that is killed, falls silent or starves every member is replaced | `P8` | `FailoverScenarioTest.killedLeaderIsReplacedWithoutATimeout`, `FailoverScenarioTest.silentLeaderIsReplacedWithinASecond`, `LeaderJudgmentScenarioTest.leaderThatThrottlesEveryMemberIsReplaced` |
| A receipt or proof verifies offline from genesis and its signed successors, also in another implementation | `P1`, `P6` | `ReceiptVerifierTest.rejectsACheckpointBelowTheQuorum`, `ReceiptTest.goLibrariesReachTheSameVerdicts`, the Go verifier's tests |
| A bare quorum with a slow node keeps a leader | | `TimeoutScenarioTest.quorumThatNeedsASlowNodeResumesWithin10Seconds` |
| Overload and packet loss cause no elections | | `StabilityScenarioTest.overloadCausesBackpressureAndNoElection`, `StabilityScenarioTest.lossBurstsAndFollowerPausesCauseNoElection` |
| A saturated shard keeps its throughput and its light members' latency, and recovers | `P8` | `SaturationSweepTest.shardMeetsEveryCriterion` |
| A leader's short pause and closed connections cause no election | | `FailoverScenarioTest.leaderKeepsItsTermThroughPausesOfUnderHalfASecond`, `LyingFollowerScenarioTest.repeatedConnectionResetsCauseNoElection` |
| False measurements and withheld relays end no term, and slow the shard at most to its slowest honest node. Availability has the open exceptions | `P8` | `FalseMeasurementScenarioTest.liarsCannotSlowTheShardBelowItsSlowestHonestNodeOrEndTheTerm`, `LyingFollowerScenarioTest.leaderStaysAndAppendsTakeUnderASecond` |
| False round trips attract no leadership | | `CentralityTest.version4RejectsRoundTripsAndTheFlagRemoteFromItsActivationOn` |
| A certificate for an invalid or unobtainable block stops no election | `P8` | `EarlyPrepareScenarioTest.honestCandidateSkipsAVoteWithAnUnusableLock` |
| A flood or a stalled reader delays no other member | | `StabilityScenarioTest.smallBundlesGetTheirShareAmongLargeOnes`, `FullPoolScenarioTest.honestMemberIsServedAtItsUsualRate`, `ClientServiceIT.stalledReadersBlockNeitherAppendsNorReads` |
| A lagging node is passed over as a candidate, and a failing leader hands over. A lagging node is elected only if over `f` members fail the gate or every eligible candidate has failed, and is then forced to hand over once it is not eligible | | `ReputationScenarioTest.laggingNodeIsSkippedAndIsEligibleAgainAfterItRecovers`, `ReputationScenarioTest.leaderWithASlowDiskIsReplacedWithin15Seconds`, `NodeIT.leaderHandsOverOnSigterm` |
| A lagging node refuses appends | | `CatchUpScenarioTest.laggingNodeRefusesAppendsUntilItHasCaughtUp` |
| Catching up barely delays others, and lying sources cannot prevent it | `RECOVERY` | `CatchUpScenarioTest.nodesThatReturnTogetherBarelyDelayTheOthers`, `LyingFollowerScenarioTest.sourcesThatAppearNearDoNotDoubleACatchUp` |
| Scores resist liars, exclude at most `f` members, and do not punish a handover | | `ReputationPropertiesTest.liarsAndOmissionsNeverHarmHealthyMembersOrHelpALaggingOne`, `ScoreAttackTest.gateExcludesOnlyTheFourteenWorstMembers`, `HandoverTest.voluntaryHandoverGivesNoStrike` |
| Liars depose no leader: their complaints cause only a few handovers. A lying leader cannot keep a member out of the log, but can delay it in a loaded shard | `P8` | `ReputationScenarioTest.fourteenLiarsCannotDeposeTheLeaderOrExcludeAnyoneEvenWithOneLossyLink`, `ReputationScenarioTest.censoredMemberIsServedWithin10Seconds`, `RollbackScenarioTest.fourteenFalseClaimsKeepTheLeader` |
| Inflated heights earn no score, and refused bundles depose no leader | | `LeaderJudgmentScenarioTest.deadMemberIsExcludedWhateverHeightItClaimed`, `LeaderJudgmentScenarioTest.bundlesThatTheLedgerRefusesDoNotDelayAnEscalation` |
| One sender cannot exhaust a node's event loop or heap, or its member's streams | | `LoopBudgetTest.floodingPeersDoNotLengthenTheTurnsOfOthers`, `RetainedMemoryScenarioTest.blocksOfTinyEntriesAboveAMissingParentDoNotFillTheHeap`, `ClientLimitsTest.oneClientCannotExhaustItsMembersProducers` |
| No honest member is banned, even if restored or cloned from its disk | `P6` | `RestartTrapTest.restoredAndClonedLeadersAreNotBanned` |
| Wrong clocks decide nothing | | `VotingTrapTest.wrongWallClocksDecideNothing`, `ScoreAttackTest.lyingClocksDoNotMoveLogTime` |
| An empty or old disk catches up before it votes or answers | `P5`, `RECOVERY` | `RestartTrapTest.emptyDiskDoesNotCountTowardAQuorum`, `StoredHistoryIT.aWipedNodeStartsFromASnapshotAndFetchesTheRest`, `SnapshotScenarioTest.snapshotSignedByRetiredKeysIsRefused` |
| Damaged data is never served, and is repaired; a failing disk signs nothing | | `DiskFuzzTest.damagedFilesNeverYieldAWrongAnswer`, `StoredHistoryIT.scrubbingFindsAFlippedBitAndPeersRepairIt`, `NodeIT.nodeSignsNothingWhileWritesFailAndThenRecovers` |
| The client appends once and in call order, and "not saved" is true | `EXACTLY_ONCE`, `ORDER` | `AppendTest.withheldReceiptDoesNotDuplicateTheEntry`, `AppendTest.entriesShareBundlesAndKeepTheirOrder`, `AppendTest.timeoutBeforeSigningSaysThatTheEntryIsNotSaved` |
| Identical entries of two processes stay two, even on one stream | | `SharedStreamIT.eachEntryOfThreeClientsGetsItsOwnIndex`, `SharedStreamIT.eachEntryOfTwoGatewaysIsSaved` |
| The client leaves a failing node, and a full buffer loses nothing | `P8` | `ClientCommandsIT.appendAndFollowSurviveTheirHomeNode`, `AppendTest.fullBufferRefusesWithoutLosingEarlierEntries` |
| Hedging repeats and reorders nothing, and stays within its budget | `EXACTLY_ONCE`, `ORDER` | `HedgedBundleScenarioTest.logHoldsEachEntryOnceAndInOrder`, `HedgingIT.shortPausesRaceWithHedges`, `HedgingIT.overloadCausesNoHedge`, `HedgeBudgetTest.hedgesAreATenthOfTheSavedBytesAndCreditDoesNotAccumulate` |
| A replayed spool and a resumed `append` store nothing twice | `EXACTLY_ONCE`, `P2` | `AppendTest.explicitResubmissionReturnsTheOriginalIndexes`, `ClientCommandsIT.killedAppendContinuesWithoutDuplicates`, `ClientCommandsIT.changedCommandCannotContinueAnInterruptedAppend` |
| The gateway saves idempotent requests and file records once | `EXACTLY_ONCE`, `ORDER` | `GatewayHttpIT.appendsEachIdempotentRequestOnceThroughKillsOfTheGateway`, `GatewaySourcesIT.boundsItsSpoolDuringAnOutageAndDeliversItOnceAfterAKill` |
| A change of its credential repeats nothing | | `CredentialChangeIT.repeatsNoEntryThatCommitsAfterTheChange`, `CredentialChangeIT.findsTheReceiptsOfPrunedEntries` |
| A retry at a standby gateway is saved once | | `GatewayFailoverIT.eachRequestIsSavedOnceThroughAKillAndAPause`, `GatewayFailoverIT.restartedPrimarySkipsWhatTheStandbyHasSavedOfItsSpool` |
| A record is saved once under each of its keys, and a Bundle's event under its own patients only | | `GatewayRecordsIT.filesAnEventUnderEveryPatientOnce`, `PatientKeysIT.storesEachEventOfABundleOnceOnEveryPath` |
| A record of a file or a RELP sender is saved once, or a gap entry says otherwise | | `FollowedFilesIT.savesWhatPostgresAppendsToAFileThatAPowerLossShortened`, `FollowedFilesIT.followsTwoRotationsDuringADowntimeAndReportsADeletedFile`, `LogrotateIT.savesEachRecordOnceThroughRotationsAndADowntime`, `GatewaySourcesIT.savesEachMessageOfRsyslogOnceThroughRestartsAndKills` |
| Its 2xx means saved, entries keep their bytes, and spooled syslog is saved | `P1`, `P2` | `GatewayHttpIT.answers503WithoutAQuorumAndSavesTheRetryOnce`, `GatewayHttpIT.returnsEveryFhirSampleUnchangedWithAStoredReceipt`, `GatewaySourcesIT.losesNothingFromASyslogSenderThatNeverReads` |
| Bad input changes nothing | | `ClientCommandsIT.badInputChangesNothing`, `GatewayHttpIT.appendsNothingOfABadBatchAndNamesTheLine`, `ClientServiceIT.malformedFramesCloseOnlyTheirConnection` |
| Receipts and keys are never overwritten; a foreign data directory is refused | | `ClientCommandsIT.linesComeBackAndRepeatedInputIsAppendedAgainOnlyAsANewAppend`, `CeremonyIT.refusesToOverwriteKeysOrJoinWithAForeignEntry`, `LogStoreTest.refusesADirectoryThatIsInUseOrForeign` |
| Reads and lookups are verified | `P3` | `ReadTest.alteredEntryIsDetected`, `LookupTest.aScanIsCompleteWhereverANodeClaimsThatTheRangeStarts`, `IndexedLookupIT.aStoppedAForgedAndALostIndexHideNothing` |
| "Complete", "available" and "holds every entry" are printed only when true | | `LookupTest.aScanIsCompleteOnlyIfItOpensEverySealedEntry`, `OutageVerdictIT.deadNodeDoesNotLeadAndAnEntryAfterTheOutageIsInItsTimeRange`, `ArchiveVerdictIT.aNodeThatLacksHistoryArchivesTheRestAndNamesTheGap` |
| An archive alone answers an auditor, and only a signed record excuses its missing start | | `ArchiveAloneIT.anAuditorFindsAndProvesAPatientsEntriesWithoutTheCluster`, `RetentionIT.aRecordWithoutItsMembersSignatureExcusesNothing` |
| An audit needs only genesis, and finds forged entries and cut tails | | `AuditTest.verifiesRotationsAReplacementAndABanFromGenesisAlone`, `AuditTest.aQuorumCannotForgeAProducersEntries`, `AuditTest.aReceiptRevealsACutTail` |
| Shards anchor each other, which exposes a rewritten shard | | `CrossShardIT.shardAnchorsTheOtherEvenIfItsLeadersSiblingIsDown`, `AuditTest.anchorsContradictAShardRewrittenWithRetiredKeys`, `AnchorScenarioTest.leaderThatOmitsAnchorsIsReplaced` |
| Coded history loses no entry with `f` liars and the margin of lost disks, and nothing is deleted without a policy and a certificate | | `CodedHistoryIT.everyEntryOutlivesKillsALostDiskAndTwoLiars`, `CodedHistoryTest.restartsAfterEveryStepLoseNothing`, `CodedHistoryTest.fullCopiesStayWhileOnlyAQuorumSigns` |
| Pruning deletes only what is archived, and keeps proofs | `P4` | `StoredHistoryIT.aPrunedShardStillProvesOldEntriesAndAcceptsANewNode`, `StoredHistoryIT.archivesToS3AndPrunesOnlyWhatReadsBackIntact` |
| Keys rotate under load, by a quorum only, and lift no ban | `P1`, `P4` | `ConfigurationIT.rotatesEveryLiveKeyWithExactlyAQuorumUp`, `ConfigurationIT.aMemberSignsOneSuccessorAndAMinorityChangesNothing`, `ConfigurationChangeTest.banSurvivesKeyRotationAndAcceptsEvidenceOfAnotherShardAndEpoch` |
| Members join and leave under load, and each receipt keeps the quorum of its epoch | `P1`, `P2` | `MemberChangeIT.twoShardsGrowAndShrinkUnderLoadWhileAMemberIsDown`, `MemberChangeIT.replacementSurvivesADiskThatIsLostBeforeTheNewcomerStarts`, `MemberChangeScenarioTest.changesActivateBesideLiarsAndACrashedLeader`, `CampaignTest.firstSeedsPassWhileMembersChange` |
| A disaster recovery keeps every surviving entry, and hides no loss | `P2` | `DisasterRecoveryIT.shardThatLostHalfOfItsDisksKeepsEveryReceipt`, `DisasterRecoveryIT.shardRestartsFromAnArchiveAndLaterReceiptsProveTheLoss`, `DisasterScenarioTest.shardThatLostHalfOfItsDisksRestartsWithEveryReceipt` |
| Rival proposals neither fork nor block the configuration | | `RoundStateTest.oneSuccessorIsConfirmedAndTheHonestMembersCanAlwaysFinish`, `RivalProposalsTest.membersThatConfirmedRivalsFinishWithTheNewerOne` |
| Sealed entries open only for their recipients, and show no routing key | | `HospitalIT.savesEveryDatabaseRecordOnceAndRevealsNoPatient`, `SealingTest.opensForTheMemberAndItsAuditorOnly`, `SealingTest.revealsOneEntryPerEntryKey` |
| Nobody can pose as another member, or read, alter or replay its traffic | | `TrustStoreTest.rejectsIdentityCertifiedByAnotherOwnerOrByALeaf`, `DatagramPathTest.ignoresReplayedAndAlteredDatagramsAndHidesPlaintext` |
| Revoked clients and callers without a permission are refused; only its operator makes a leader hand over | | `EndpointTest.disconnectsRevokedClient`, `GatewayHttpIT.guardsEveryDocumentedOperationAsDocumented`, `NodeIT.onlyTheLeadersOperatorCanRequestAHandover` |
| A copied data directory is refused, and a restored one recovers like a lost disk | | `CopyMarkerTest.restoredBackupIsRefused`, `CopiedDirectoryIT.movedNodesVoteAtOnceAndARestoredNodeWaitsForAQuorumOfOthers` |
| A member revokes its own certificates | | `CertificateRevocationIT.operatorCertificateEndsOnOpenConnectionsAndAfterACrashAndALostDisk` |
| Certificates renew without a restart | | `OperationsIT.renewsCertificatesWithoutARestart` |
| Version 1 formats stay readable | `P4` | `FrozenVectorsTest.reachesTheFrozenVerdict` |
| Adjacent releases work together, and a node can roll back until the members activate the new version | | `RollingUpgradeIT.everyReceiptOutlastsUpgradesRollbacksAndTheActivation`, `LedgerRecordScenarioTest.upgradeWaitsUntilAQuorumWaivesTheMemberWithoutConsent` |
| Data of every release opens whole, and new ledger rules apply only once a quorum activates them | | `UpgradeIT.storedDataOpensWholeAndTakesAppends`, `LedgerVersionIT.upgradedLogEnforcesTheNewRulesAndPassesTheAudit` |
| Throughput, latency and the leader's bandwidth | | None: performance.md measures them |

Some tests read third-party samples from `../shared/samples`: the proofs of `transparency-dev/merkle`, HL7's FHIR AuditEvent examples and pgaudit
output. A test that lacks a sample or a program is skipped with a message, or fails if `CI=true`.
