# Signature escrow: four hops instead of five

## Problem

An append took five hops: forward, propose, prepare, commit and checkpoint. The last decides nothing, and costs 25 ms on the `wan` profile and a third of the vote packets.
Sending the checkpoint signature with the commit vote [was reverted](tentative-signatures-forge-a-receipt.md): a block that a later term replaces kept up to 14 honest signatures,
so 17 keys stolen at any later time completed a false receipt. The signature must travel with the commit vote, and be readable only if the block enters the log.

## Design

Figures are for n = 45, q = 31 and f = 14. `expand(s)` is SHA-256 of a tag for its use, `s` and a counter byte.

1. **Seeds.** Once a term has a checkpoint, each node `j` draws a 32-byte secret, which stays in memory and is erased when the term ends. Its *seed* for a height is the first 16 bytes of
   `expand(secret, epoch, term, height)`. `expand(seed)` is cut into n *pads* of 6 bytes, and pad `i` belongs to member `i`.
2. **Pads.** `j` sends each `i` its pads for 128 heights at a time, at least 64 heights ahead, over their authenticated and encrypted connection (`EscrowPads`, 768 bytes).
3. **Encryption.** For its commit vote, `i` lines up its pads `p(0)` to `p(44)` for that height. The first 31 are the data of a systematic Reed-Solomon code over GF(256). It publishes the 14
   *corrections* `parity(j) XOR p(j)` for `j` from 31 to 44, and `(signature || 8 zero bytes) XOR expand(SHA-256(p(0) .. p(30)))`. In place of a pad that it lacks it uses a secret of its own that is never
   revealed, and it lists the members whose pads it used.
4. **Release.** The same vote carries `i`'s own seed for that height (`EscrowCommit`). It is sent under the rules of any commit vote: in the current term, after the block and the lock are synced.
5. **Decryption.** Any 31 seeds give 31 of each signer's 45 code symbols, hence its key. The eight zero bytes tell a wrong key from a wrong signature. The signatures are then verified like plain ones,
   so certificates and receipts are byte for byte what they were.
6. **Fallback.** A node that knows a block committed and has not certified it by decryption broadcasts its plain checkpoint vote, as before. One that has, sends it only to peers that lag, and in answer to a peer's
   plain vote. Blocks that end a term or carry votes for an epoch's last block, and those of a term's first 250 ms, get plain commit votes.

## Why a replaced block leaves no signature

A term and height have at most one block with a prepare certificate, so all honest seeds for them are revealed by votes for one block. If a later term replaces that block, its election has q term votes whose locks are below it.
The honest ones among them have left the term and never vote for it, so at most n - q = 14 honest members did. Faulty members know their own 14 pads of each signer, and those 14: 28 of 45.
The corrections are the syndrome of a maximum-distance code, 14 equations on the 17 others. Three pads, 144 bits of the key's input, stay uniformly random. In general `2q - n - f` pads are missing, which is at least 1,
and a pad has `ceil(16 / (2q - n - f))` bytes. A signing key that is stolen later gives its owner's signature and no other.

From 29 known pads on, the secrecy shrinks. But then 15 honest members are locked on the block, every later election extends it, and it is in the log. A receipt needs 17 honest signatures beside 14 faulty ones, hence 17 honest locks, as before.

A restarted signer may encrypt one signature twice with partly different pads. Each pad that differs is new and secret, or known to its faulty sender anyway, or is the new pad of a restarted member, whose vote then reveals both of its pads and still counts as one member.

**Limits.** A member whose pads an attacker gets counts among the `f`. That takes its TLS key during the term, its session keys with recorded traffic, or its heap, from which a JVM cannot erase every copy.

## False seeds and pads

A false seed, or a false pad, makes decryption fail and never succeed wrongly. With one vote more than a quorum, a node tries each of the 32 subsets on one signature, and then avoids the member that it found. So one liar costs the wait for the 32nd vote.
It searches at most twice per block. Two liars can force the fallback, which is the old five hops. If they mislead only some nodes, those wait for the answers to their plain votes, a sixth hop.

## Options

| Design | Bytes per vote | Verdict |
|---|---|---|
| Each signer deals a 31-of-45 Shamir sharing of its key, and a vote carries the voter's share of all 45 keys | 800 more | Not built: at 1,000 entries a second that is over half a byte per entry byte |
| The same with a ramp: only 28 shares must reveal nothing, so three shares' worth form the key | 350 more | Not built |
| **The voters choose the shares, from one seed each, and the signer publishes a syndrome** | 193 more, and no plain vote of 182 | Chosen |
| Adaptor signatures with one shared secret per height | 96 more | Not built: it needs a verifiable key generation per block, and a signing routine of our own |
| Always send the plain vote too, with the next batch | 182 more | Not built. Answering a peer's plain vote is as simple, and costs nothing while decryption works |

## Result

Simulator, 45 members with a producer each, wide area with 2% loss and no parity, 40 blocks a second for 5 s. Each cell has two seeds, in ms. *Plain* drops all pads.

| | p50 | p99 | Plain votes per block, of 1,980 |
|---|---|---|---|
| Plain | 135, 139 | 183, 186 | All |
| Escrow | 110, 114 | 155, 161 | 18, 70 |
| One member sends false seeds, pads and ciphertexts | 110, 114 | 153, 188 | 1,351, 1,918 |
| 14 do | 134, 142 | 176, 196 | All |
| 14 are down: plain | 304, 305 | 443, 443 | |
| 14 are down: escrow | 291, 299 | 431, 460 | |

Real processes: 45 nodes, the load and the `wan` profile on one 32-core AMD EPYC machine, which 12,500 entries a second nearly saturate. The commit before and this one ran alternately with
`benchmarks/compare --stages 12500:40:15,1000:3:10`, and every receipt was found in the log. The first run of the old build waited 53 s for its host.

| | p50, ms | p99, ms | Cores per node | Bytes sent per entry byte |
|---|---|---|---|---|
| 12,500/s, before | 266, 204, 209 | 506, 308, 324 | 0.528, 0.530, 0.528 | 1.59, 1.64, 1.64 |
| After | 205, 188, 190 | 352, 295, 441 | 0.551, 0.548, 0.544 | 1.63, 1.66, 1.65 |
| 1,000/s, before | 176, 168, 170 | 218, 208, 212 | 0.266, 0.192, 0.205 | 2.58, 2.66, 2.63 |
| After | 156, 155, 155 | 202, 201, 202 | 0.202, 0.199, 0.198 | 2.57, 2.61, 2.59 |

**The bar was 18 ms. The simulator gains 25, and real processes 19 at peak load but only 15 at light load. The p99 at peak load shows no gain on that machine.** The design stays.

Two guesses were wrong:

- *A round less saves processor time.* It costs 3% at peak load and nothing at light load. Decryption is about 1.5% of a node's Java samples. Blocks and packets were not counted, so the cause is unknown.
- *The smaller real gain comes from the fallback.* With counters in a further run, no warm node broadcast a plain vote at 1,000/s, and at 12,500/s nodes did for 2 to 6% of the blocks.

A bare quorum gains little: its nodes lose prepare votes, skip heights, and so rarely all vote for one block. Small shards in a wide area, whose blocks are 5 ms apart, often fall back for the same reason.

## Checks

- A review of the design and the code, by a model that did not write them, found no break. It asked for the tags of `expand` and for the limits above.
- `model/` checks `secrecy` with five members, the smallest shard in which a block is readable before it is committed. It counts pads, and does not model their values.
- The simulator checks `ESCROW_SECRECY` in every run, and one scenario replaces a block that has 14 honest votes beside 14 liars. `EscrowCodeTest` computes the rank of the corrections.
- Campaigns of 9,500 seeds in all, 40 with 45 members and 300 with changing members had no failure.
- Seven real nodes on the `wan` profile kept every promise beside one and two liars with false seeds. One was muted for an invalid signature, and then spent a complaint on a handover.
- Pads first took the control connection. One of 36 seeds with a slow bare quorum then lost two elections to ballots that queued there, behind repeated checkpoint offers. They now take the bulk connection.

## What is left, in order

1. Measure on 45 machines, where processors do not hide the gain, and count packets to find the missing saving of processor time.
2. Beside one liar, most nodes broadcast a plain vote just before the 32nd commit vote would have certified the block. Waiting a few milliseconds would save that round.
3. A seed that contradicts the pad which its sender gave this node is false. Excluding such members would keep the gain beside several crude liars, though not beside selective ones.
4. A node writes its vote state of about 8 KB up to three times per block. The write that only clears the early tip needs no sync, and the term's election need not be rewritten each time.
