# Changing ledger rules, and the limits on clients and anchors

## Problem

Three faults were reproduced on `3c921f4`:

- One client opened 1,024 streams. No other client of its member could then start appending until a quorum signed a configuration. Each abandoned
  `append` took one stream too.
- In simulator seed 702078267, a lagging member recovered, and the gate's one exclusion moved to the healthy leader, which had an old strike.
- A follower that offered an old checkpoint every 3 s kept all anchor timers from firing.

The first two are rules that auditors replay, so they cannot change for blocks that exist. Options below that are not marked as measured were
rejected on paper.

## Where the version is recorded

| Option | Outcome |
|---|---|
| A field of the configuration | Needs 31 offline admin keys for each upgrade. It changes the configuration's encoding, so every client library and receipt verifier would break, although none replays a log |
| A field of reports, or one record per supporting member | The first upgraded leader would write records that its peers cannot decode |
| **One record with a quorum's signatures, collected outside the log** | Chosen. The log is unchanged until activation, and the rule for verifiers is one quorum check |

A new cluster could run the same upgrade at its first start, but with one member absent it would stay at version 1 for a day. So genesis names its
version in the nonce, which the genesis hash covers already. A random nonce has the marker with probability 2^-112.

## When nodes sign

The first design signed at once, and let an honest leader wait for all signatures. That is wrong: any liar holds a quorum of them as soon as 17 honest
members have upgraded, and could strand the other 14. So a node first announces support without a signature. It signs when all have announced, a day after
a quorum has, or when f+1 have signed. The last rule spares a restarted node another day. This policy is not replayed, so it can change without a version.

Versions rise one at a time, so releases that implement different newest versions still sign the same message. A version 3 needs a constant in
`LedgerRule`, a higher `LedgerVersion.NEWEST` and a vector set.

## Streams and revocations

| Question | Choice |
|---|---|
| A fixed quota, or a share of the member's free producers | Fixed at 128, so that a client knows its range without asking. 64 would refuse a hundred parallel `append` runs, which worked before |
| A member that is full at the upgrade | Only 128 streams of a client count, so the upgrade itself unblocks it |
| Keep a revoked client's rows, as a configuration does | No. A member could then add 48 KB to every node's state with each eight revocations, without end |
| Delete them at once | Built first, and wrong: a gateway with a new credential asks where the old producer ended, and would have repeated its entries in flight. A member's last 1,024 revoked producers now stay. Of older clients only a 16-byte row remains |
| Revoke ranges of numbers, to bound those rows | No. One record from a stolen key would revoke every number, also for the member's successor |
| Forget revocations when the admin key changes | No. A reused number would restart at sequence 0, and an old receipt would then pass as proof of a conflict |
| Bound the rows | 1,024 per member and epoch, so further growth takes a quorum |
| Name the admin key in the record | Yes. Without it, a pooled revocation stays admissible after a key rotation, and an honest leader would put an invalid signature in a block |
| Time a revocation's inclusion | Yes, but the timer ends when the log takes any revocation of that member. Otherwise a member could occupy the leader's slot with one revocation after another, give the followers a different one, and depose an honest leader |

Reusing an abandoned stream at once would make a resumed `append` wait for whoever took it, so 16 stay reserved and the oldest goes first. Only callers
that can abandon a stream reuse one: a gateway would hold it for months. The cost is the case in [client-exactly-once.md](client-exactly-once.md#the-append-command),
for plaintext input with the same key and lines.

## Anchors

A ledger rule of one anchor per shard and window would bound their number, but a liar could then spend each window's anchor on an old checkpoint. A checkpoint has no
time, so no rule can call it old. All three fixes are therefore local:

- The relay's timer resets only for an anchor that covers the checkpoint for which it runs.
- The pool keeps the newest anchor of a shard, not the first, and the leader takes one per second.
- A follower times the inclusion of its own anchors. It does not time those of peers, which a liar chooses. The timer follows the leader and not the term, because a leader can renew
  its term every 30 s.

`AnchorScenarioTest` (two shards of 7 members, simulated wide area, one run each) gives these figures. The fixes were measured only together.

| One liar | `3c921f4` | With the fixes |
|---|---|---|
| Offers the oldest checkpoint every 3 s: age of the oldest unanchored checkpoint after 60 s | 57.0 s | 6.5 s |
| The same every 20 ms | 23.2 s | 6.1 s |
| Offers every new checkpoint: anchors logged in 20 s | 97 | 18 |
| Leads and omits all anchors: time until it is replaced | Still leads after 60 s | 24.4 s |

Followers offer anchors 3 s apart, so at 45 members a quorum of suspicions should take 100 to 140 s. That was not measured.

## The gate

Excluding the leader last was the first guess. It still deposes a healthy leader when no other member is failing, so a suspension now never excludes a leader that is eligible already.
With this change alone applied to `3c921f4`, seed 702078267 passes.

## Rules that were examined and kept

| Rule | Why one member gains nothing |
|---|---|
| Elections, configurations, anchors | Need a quorum's signatures |
| Reports | One per member and window; verdicts need a majority, and log time is a median |
| Evidence | One per accused member, with that member's signatures. Evidence under a retired key must count, or a rotation would erase an offence |
| Client certificates | 1,024 registered per member, and each freed one costs a revocation |
