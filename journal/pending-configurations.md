# Members who join and leave: one pending configuration

## Problem

No member could join or leave, and a replacement took effect at once: its newcomer counted as a lost disk, so one more lost disk stopped a shard of 4 for good.
[changing-voters.md](changing-voters.md) made every threshold follow the voters, and planned two configurations per change, a learner and then its promotion.

## Options

| Option | Outcome |
|---|---|
| Two configurations, signed in one ceremony | Rejected on paper. Every file, round and record of the ceremony would carry two successors. Anyone who holds the second can submit it early, so the ledger needs a rule about readiness anyway. Each change would end two terms |
| One configuration that implies a second epoch | Rejected on paper. An abort needs an epoch that some shards skip |
| **One configuration, logged as pending before it activates** | Chosen. The ceremony is unchanged, `learners` left the encoding, and a verifier of receipts only needs `retired` |

A learner states its readiness in each scoring window, and is entered in that window's `observers`. So one rule covers newcomers and shrinking alike: the last three windows must have heard every learner and a quorum of the next voters.
Only a recovered node reports, so these are intact disks, and a lag of more than three windows makes the record invalid. It needs no new table.

A signature cannot be withdrawn, so a newcomer that never comes would block every later change. The continuing voters must therefore be a quorum of the successor, and after 7 days it activates anyway.
I first chose one day with an explicit `submit`. That was no choice at all, since the cross-shard relay resubmits every known successor, and a day is less than a weekend.

A learner gets only heartbeats, and fetches ranges like any node that is behind. Sending it chunks or votes would have given it a rank. The same *guests* let a node that was down through many changes fetch from members that it never knew.

## What I got wrong

- **Retired members can be a quorum of their last epoch.** From 13 to 4 members, the nine that leave are `q`. They may never see the last checkpoint, and a voter that lost its disk could recover from them and then vote with no memory.
  One of them is locked on the closing block, so a lost disk now never recovers at such a lock. `epochs-bug-stale-recovery` finds it without the rule.
- **A late chunk of the old epoch muted its honest sender,** because its index was checked against the new ranks. The campaign found it in 3 of its first 45 seeds.
- **A retired node must keep its TLS identity.** It may be the only holder of its epoch's last checkpoint, so it has to be able to restart and serve it.
- I meant to turn `--member M=` under a new name into an addition and a removal. But any newcomer that catches up first must run before the activation, at another address and number, which breaks the documented procedure
  and is impossible at 100 members. It stays, as a stated limit, and the documented replacement is now `--add-member` with `--remove-member`.

## Measurements

In the simulator on `wan`, the longest wait of an append was 395 ms while a shard grew from 4 to 16 members in five changes and shrank to 7 in one, 742 ms while one of 45 gained two and lost three,
and 281 ms while one of 98 grew to 100. Each is one seed. The campaign with `--changing-members` passed 2,378 seeds from 2000 on, after it had found a leader that counted retired members among its relays, and crashed.

On real processes, two shards on 23 busy cores grew from 4 to 16 members (by 1, 2, 3, 4 and 2) and shrank to 7, while one member appended 1,029 entries a second on loopback. In that one run, all 123,469 entries got a receipt,
with a p99 of 76 ms and a longest wait of 532 ms. The additions took 8 to 20 s each, with the start of the new processes, and the removal 4 s.

## Left to do, in order

1. The fault plans of `bin/check-promises` have no step that changes the members, and the checker's verdicts on pauses take `q` from genesis. Its proofs follow the voters.
2. In the campaign, liars are members of genesis, and never more than its `f`.
