# Signature escrow: four hops instead of five

## Problem

An append took five hops: forward, propose, prepare, commit and checkpoint. The last decides nothing, and costs 25 ms on the `wan` profile and a third of the vote packets.
Sending the checkpoint signature with the commit vote [was reverted](tentative-signatures-forge-a-receipt.md): a block that a later term replaces kept up to 14 honest signatures,
so 17 keys stolen at any later time completed a false receipt. The signature must travel with the commit vote, and be readable only if the block enters the log.

## Design

Figures are for n = 45, q = 31 and f = 14. `expand(s)` is SHA-256 of `s` and a counter byte.

1. **Seeds.** Once a term has a checkpoint, each node `j` draws a 32-byte secret, which stays in memory and is erased when the term ends. Its *seed* for a height is the first 16 bytes of
   `expand(secret, epoch, term, height, 1)`. `expand(seed)` is cut into n *pads* of 6 bytes, and pad `i` belongs to member `i`.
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

**Limit.** Pads are protected by the connections' session keys. Recorded traffic, together with session keys stolen while those connections last, reveals them. With 14 faulty members that takes the keys of up to three more members' nodes, who would then be faulty themselves.

## False seeds and pads

A false seed, or a false pad, makes decryption fail and never succeed wrongly. With one vote more than a quorum, a node tries each of the 32 subsets on one signature, and then avoids the member that it found. So one liar costs the wait for the 32nd vote.
It searches at most twice per block. Two liars can force the fallback, which is the old five hops. If they mislead only some nodes, those wait for the answers to their plain votes, a sixth hop.
