# Review of the fast paths after release 0.1.0

A model that wrote none of the code checked the table verifier, the two faster voting rules, in-place buffers and the packaging, looking for
wrong answers and lost data. [library-assumptions.md](library-assumptions.md) is the earlier review.

## Defects

| Assumption | Fact and effect | Fix |
|---|---|---|
| A jar works without its signature | Oracle's JDK refuses a `Cipher` from an unsigned provider, so no node could encrypt datagrams there. Source: the README of the Amazon Corretto Crypto Provider (ACCP) and its issue 351. Not reproduced, for lack of that JDK | Nodes keep the signed jar, for about 0.3 CPU-seconds per start. `ReleaseIT` checks it |
| The first early prepare could raise the vote state's version | Release 0.1.0 refuses version 2, which broke the runbook's rollback | Version 1 is written unless an early vote is outstanding. A node that stops while the shard is stalled can still keep version 2 |
| A node that is behind knows a later checkpoint | It cannot verify one of a later epoch. If the only peer ahead had pruned, the node never asked for a snapshot and **a bare quorum stalled for ever**. One of 11,943 seeds found it; 0.1.0 has it too | A stall of 2 s also counts as being behind. `SnapshotScenarioTest` |
| A snapshot skips only blocks that the node lacks | It also dropped stored blocks from the node's history, which then depended on its peers | A snapshot of a stored block commits that block. `SnapshotScenarioTest` |
| Forging a receipt takes a quorum's keys | A replaced block can keep `n - q` honest tentative signatures, so `2q - n` keys complete its receipt, even years later | None; docs/audit.md states it |
| Checkpoint signatures follow C2SP | `tlog-checkpoint.md` forbids a log to sign inconsistent checkpoints. A single member now can; a quorum cannot | docs/formats.md states it |
| The simulator sees every receipt | It saw only those that some node exposed. Liars can now certify a block that no honest node knows to be committed | `PrivateReceiptChecker`. With both voting rules and these fixes, 27,873 seeds passed all checkers |

## The table verifier

By reading: the column and carry bounds, the word layout, the signed digits, the range of S, and the two carry passes for a negative
product are right. Bouncy Castle's limbs get at most sums of two products. Tables are immutable and keyed by the key's bytes.

`CurveFuzzTest` knows each verdict from the signature's construction, and asks AWS-LC too. A seed makes one key of prime or mixed order and
about 2,200 signatures: R in all eight torsion classes, small-order R, and S altered or raised by multiples of the group order. It also draws
coordinates and scalars with long runs of equal bits. Four threads share one verifier, which evicts tables meanwhile. No verdict differed.

| JVM options | Lanes | Seeds |
|---|---|---|
| A node's | 8 | 3,000 |
| `-XX:UseAVX=2` | 4 | 600 |
| `-XX:MaxVectorSize=16` | 2 | 50 |
| `-XX:MaxVectorSize=8` | 1 | 20 |
| `-XX:TieredStopAtLevel=1` | 8 | 20 |
| `-XX:UseAVX=0`, which has no fused multiply-add | 2 | 1 |

In the last row a check takes about 100 ms, and the warm-up rightly left the kernel unused. No ARM processor was available.

## The voting rules

| Attack | Why it fails |
|---|---|
| Gather one checkpoint's signatures across terms | The checkpoint fixes the term. A later signature is final, so its signer saw a commit |
| Keep a certified checkpoint private, then elect around it | Its honest signers synced a lock first, and every election includes one of them |
| Read freshly at a node that lacks a private receipt | The read waits for the locks of a quorum, which includes one of those signers |
| Sign, roll the disk back, and vote in the next election | As for a commit vote: that member counts as faulty |
| Certify an invalid block with early votes, and have nodes of 0.1.0 trust it | The certificate needs 17 new honest nodes, and the commit 17 old ones; there are 31 |
| Get f + 1 tentative signatures taken for a commit | They only mark the block as validated by an honest node |

## Assumptions that hold

| Subject | Checked |
|---|---|
| Decryption in place | ACCP 2.5.0's `AesGcmSpi` and `Utils.outputClobbersInput` allow equal offsets, and zero the output after a bad tag. Each batch has its own array, so no delivered message aliases a reused one |
| Decoding in place | A missing chunk's slot is written only by the decoder. After a failed attempt `ChunkSet` decodes into a new array |
| Flushing inside `UdpSocket.write` | The socket has no writability handler, so nothing reenters the scratch array |
| The gateway's pipelined sync | A batch is queued for its sync after its write. Its callers, repeated requests included, and its delivery wait for that sync |
| The ahead-of-time cache | JDK-8377932 lets a JDK before 25.0.4 run cached classes of a changed jar, and the script notices only a newer jar. A stale cache was expected with an older one, but Temurin 25.0.3 rejected it for each of seven jars |
