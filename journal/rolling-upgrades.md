# Rolling upgrades

## Problem

Each release so far needed all 45 organizations to restart together, and none could be rolled back. Three things caused that:

- `Hello` demanded one exact protocol version, which every changed message raised.
- A node wrote its newest vote state at its first start, and the previous release refused it.
- Nodes activated a new ledger version seconds after the last restart, or a day after a quorum's. The second rule was also unsafe: 14 liars and 17 upgraded members could
  exclude the other 14, after which the liars alone decide whether the shard runs.

## One version, in the log

| Option | Outcome |
|---|---|
| Negotiate a version per connection | Rejected on paper. A broadcast would be encoded once per version, and it says nothing about when a stored format may change |
| Separate versions for the wire, the disk and the ledger | Rejected on paper. Three activations to agree on, and their combinations to test |
| **The ledger version gates all three** | Chosen. It is already agreed, ordered and replayed, so a lagging or wiped node learns of it with no new message |

`Hello` and every released encoding are frozen. The gate is `state.isActive(rule)` on the checkpointed state. I considered a required version on each message type, checked in
`Context.send`, and left it out: it would not cover files, and the test below finds both kinds of mistake against the real previous release.

The step from 71dec37a needed no code for that release. It ignores offers of a version that it does not know, so it simply never consents. The vote state keeps its version 5, with the
grace period's field always absent.

## Consent

| Question | Choice |
|---|---|
| A quorum's consent, or everyone's | Everyone's. With a quorum, the liars' consent and 17 honest ones suffice, as before |
| A member that never answers | Each operator waives it by number. An upgrade without it needs 17 honest operators to type that number, even if all liars help |
| Join once f + 1 have signed, as before | Deleted. One operator's waiver and 14 liars would have bound everyone. It existed to spare a restarted node another day of grace |
| A member that consents and then rolls back | An offer lapses after two windows. Otherwise its peers would remember the offer, and the last consent of another member would strand it |
| Where consent is stored | A file in the data directory. The grace period's field in the vote state has no room for waivers, and a new vote state version would have prevented the rollback. A setting in `node.toml` would too, since unknown settings are errors |
| Consent by admin key, in the log | Rejected on paper. The previous release cannot decode such a record, and 45 offline keys are a heavy price for what an operator decides anyway |

One race remains. While every member consents, liars can show their offers to only some nodes, collect their signatures, and publish the record after a member has rolled back.
That member had consented, so the manual says to consent only when no rollback is needed.

## The test

`RollingUpgradeIT` builds the commit in `testkit/previous-release.txt` and runs its real nodes and `append`. Besides receipts it requires that no node counts a malformed message or damage.

That check failed at once, for a reason that I had not expected. `upgrade activate` asked every node for its status, and 71dec37a counts an unknown request as malformed and closes the connection.
The command now asks only the member's own nodes. `status` still sends that request last, and shows no release for such a node.

The check later failed now and then on busy machines. A new client whose receipts are late asks its node for its load, on a separate connection because 71dec37a closes it.
A pause of 1.5 s reproduced this: one query, and one malformed message at that node. The client cannot learn a node's release without such a request, so the query stays.
The client logs it, and the test allows a node of the previous release one malformed message for each logged query.

A node of 71dec37a that was started on a data directory of version 4 exited with "the ledger version is 4; expected 1 to 3". The new release then ran on the directory again.

## The longest wait

One shard on loopback, with all nodes, the starting JVMs and `auditlog bench` on four cores of a shared Xeon. Two members go from 71dec37a to the new release and back, then every member is upgraded with
`cluster stop` and `cluster start`, and all consent. Every entry got a receipt, and the bench's log check passed.

| Members | Entries/s | Leader changes | p50 | p99 | Longest wait |
|---|---|---|---|---|---|
| 4 | 500 | 1 | 10.5 ms | 37 ms | 190 ms |
| 4 | 500 | 1 | 9.8 ms | 38 ms | 86 ms |
| 4 | 500 | 2 | 8.7 ms | 66 ms | 191 ms |
| 16 | 200 | 1 | 38 ms | 241 ms | 904 ms |

The goal was 1 s. A stopping leader already handed over, so nothing was changed for it. The run of 16 had no gap between receipts over 245 ms; its longest wait was not traced.
**Wide-area delays and 45 members were not measured.** A handover has taken 0.9 to 2.0 s there, so an upgrade that stops a leader probably misses the goal until handovers are faster.

## A new version redrew every simulated scenario

Genesis names the ledger version, and its hash orders the leader ring and feeds the lotteries. Raising the version therefore changed the run behind every seed, which I had not foreseen. Nine cases changed
their result: two open bugs no longer showed, and seven others failed. The worst were two seeds of four members on shallow queues, with a light member's p99 of 5 to 6 s. A leader with a stalled disk cost 634 ms,
against a limit of 600. So those tests hold for their draw, and not for every leader order.

Scenarios now keep the genesis of version 3, with their seeds and limits. Those that need version 4 ask for it, and the random campaign starts at it or upgrades to it.

## What independent testers (models) found

- The Go verifier rejected every log that went from version 3 to 4, from the first snapshot after the upgrade: it kept the genesis state's section for central leaders. The vectors started at 1 or at 4,
  and so missed the one path that real clusters take. `vectors/v4/previous` now starts at the previous version.
- A shard of version 3 accepted a configuration with settings and dropped it, while another shard of version 4 activated it. `configuration submit` now waits for every shard's version, and a node names it in a refusal.
