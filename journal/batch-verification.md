# Verifying signatures in batches

## Problem

A follower checks about 107 signatures per block: 31 prepare votes, 31 checkpoint votes, the header and a bundle of each member. With [tables](signature-checks.md) that was still 35% of its Java samples,
and every client checked 31 more with AWS-LC.

## What each check proves

All of these were rejected by argument, not built.

| Idea | Why not |
|---|---|
| Take prepare votes on the word of their channel | `q` such votes hold only 17 certainly valid signatures, so the lock could not be proven in an election. That needs PBFT's election without certificates, and a new record in the log |
| Leave checkpoint signatures to the client | The node would store and expose an unproven certificate, and one liar would spoil its receipts |
| Verify a checkpoint only where a receipt or a reader waits | At 12,500 entries a second nearly every block has entries of every member. At 1,000 it would save two thirds of 31 checks, now 0.17 ms per block, and the root would lag behind the log for timers, windows and reads |
| Store only every few certificates | A certificate is 2 KB, under 1% of a block at 12,500 entries a second. Catch-up and proofs end at stored ones |
| Skip a block's bundles after `f + 1` commit votes | It helps only nodes that the quorum does not wait for |
| One equation for a batch | It accepts other signatures than [the rule](signature-rule.md), and decompressing each R costs more than a check with tables |

So the number of checks stayed. The round that carried the checkpoint signatures [is gone](signature-escrow.md).

## Cheaper checks

The old code split one signature over the eight vector lanes, so 27 of its 97 kernel calls only added lanes, and each check had its own inversion and several `BigInteger`s. Now each lane has its own signature and equation,
and eight share an inversion. A tally counts votes unverified, verifies them when they would prove something, drops the invalid ones and waits for the next vote. A block's bundles are one batch, at the leader too.

One thread of a 2.3 GHz Xeon with AVX-512, 90 keys in turn, batches of 31; the median in µs per check. *Cold* follows a sweep of 32 MB.

| Variant | Warm | Cold | Bytes allocated |
|---|---|---|---|
| AWS-LC | 40.8 | 41.7 | 417 |
| Tables, as in 71dec37a | 17.4 | 19.4 | 2,871 |
| One signature per lane, vector unpacking, own scalar reduction, 69 additions instead of 80 | 9.9 | 10.2 | 141 |
| **The same with three carry chains in the kernel instead of one** | 7.6 | 8.5 | 141 |
| That code with single signatures | 12.5 | 14.1 | 881 |

The surprise was the carries: one chain of 36 dependent operations took as long as the 144 multiply-adds before it.

In a profile of three nodes among 45 at 12,500 entries a second, signature checks are now 10% of 1,218 Java samples. That build also had the transport's changes of the same day, and this change's own gain in a shard was not measured.
A key's table grew from 77 to 133 KiB. A client builds tables after 512 checks of a key, because compiling the kernel would not pay for a short command. `verify` and `audit` stay on AWS-LC.
A load generator also spent 7% of its samples comparing whole configurations in the key of its checkpoint cache, which is now their hash.

## Distance to the roofline

A check is 60 kernel calls of about 240 vector operations. At two per cycle that is 3.1 µs, against 7.6. The kernel takes about 60% of the time, and the rest is table misses, SHA-512 and digits.
Five limbs of 51 bits, with the high and low half of each product from two multiply-adds, would need about 165 operations. By estimate that saves 0.1 ms per block, and it was not built.
