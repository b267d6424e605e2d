# Groundwork for members who join and leave

## Problem

The member count is fixed at genesis, and the code relied on that in three ways: thresholds were computed once from genesis, shares and majorities from the length of a table, and a chunk's index from
a member's number. Lifting the rule alone would have left wrong thresholds that fail silently.

**Members cannot join or leave yet.** This entry records what is in place, and the design of the rest.

## One configuration encoding

Coded history needed a signed policy, and membership needs a status per member. Every verifier of receipts decodes configurations, so the encoding should change once.

| Option | Outcome |
|---|---|
| A second encoding under a new signature tag, with a status in each `Member` | Rejected on paper. A configuration starts with its epoch and has no version byte, so every record, snapshot and proof that embeds one would need a second form |
| A separate record for the policy | Rejected. It needs its own ceremony, and genesis could not hold it |
| **An optional `Extension`, flagged by the top bit of `shard_count`** | Chosen. Old configurations keep their bytes and hashes. Named integer settings need no code in a verifier that does not interpret them |

The extension holds the sets `learners` and `retired`. A chain refuses both for now, in Java, in Go and in the checker.

## What is in place

- `Configuration` has `getVoters`, `getVoterCount` and `getSlotCount`, and no member count. `n`, `q` and `f` count voters, and only a voter's signature counts.
- Consensus reads them from the current committee at each use. Its tables have 100 rows, so growth needs no resizing. Loops stop at the slot count or visit the voters.
- A chunk's index is its relay's rank among the voters. The leader ring orders all 100 numbers, so a change of the voters moves nobody.
- The ledger's majorities, the gate and the rules for reports use voters. The client takes `f` from its newest epoch.

Behaviour did not change: 1,000 random simulator seeds, 30 with 16 members and 4 with 45 ran exactly the same total number of events before and after.

As an experiment that is not committed, I removed the chain's rule and let only voters vote. A simulated shard of 10 with coded blocks retired three random members, and kept appending and closing
windows with five nodes left, fewer than the old quorum of 7. It then took the three back, and ran without three others. All 30 seeds passed, with the checkers of agreement, the hash chain, vote rules and
honest bans. There were no liars, and the checkers that assume a fixed quorum were off. The changes took 0.25 to 0.51 s and 0.26 to 2.7 s to activate.

## The design of the rest

It needs ledger version 5, and no new encoding.

1. The member list only grows, so numbers are stable. At 100, a newcomer replaces a retired member.
2. A newcomer is a learner, which syncs and signs nothing, until a later configuration promotes it. The previous epoch's voters sign each configuration.
3. The members that vote in both epochs number at least the new `q`. Joint consensus is unnecessary: the old quorum certifies the epoch's last block, and the next epoch starts without locks.
4. Activation clears the open tallies and clocks, because a verdict tests a count for equality with the majority. Scores, bans and sequences stay. A retired member's clients are unregistered.
5. Shards activate separately, so a leaving member runs until all have, and then destroys its keys.

Adding a member takes two configurations but should take one ceremony, so the admins sign both at once, and the second is submitted when the learner has caught up. Promotion by the nodes' signing keys
does not work: it could rival an admin-signed successor of the same epoch, and two shards could activate different ones.

For coded history:

- A range keeps the code of its epoch. A newcomer takes the spare fragment of its number, or its predecessor's. Spares end at 1.5 times the slot count at coding.
- A learner rebuilds its fragments before its promotion, and is a holder once it has signed a custody certificate, which covers all earlier ranges.
- A change of the voters needs enough holders among the new ones: the largest `dataCount` of any coded range, plus the new `f`, plus the margin. The state must then keep that largest count.
  Holders differ by shard, so this rule only **delays** a signed configuration in a shard until its next certificate. The command must check it before anyone signs. Fewer voters than that need recoding first.

## What still assumes fixed members

| Where | What |
|---|---|
| `StateContents`, `ClientRegistry`, `CertifiedRanges` | Tables do not grow at an activation |
| `Context`, `Replica`, `Recovery` | A non-voter is neither served nor kept from voting, and a node must be in genesis. Escalation batches and `CodeRatePolicy.ownLimit` outlast an epoch |
| `Mesh`, `DatagramTransport`, `MessageFilter`, `node.history`, `custody` | Peers and limits are created at the start |
| `NodeSelector`, `ProgressMeter` | Sized at the client's start. A client's `f + 1` answers must come from the voters of one epoch, which it must confirm to be current |
| The Go verifier, the checker, the simulator's checkers and the model | `q` comes from the member list |
