# Faster signature checks

**The tables were deleted once, and restored:** where blocks are frequent they save 11 to 13% ([processor-options.md](processor-options.md#signatures)).
 With half of a shard's nodes using them, on AMD EPYC threads without AVX-512, they had saved 8% of a node's processor time
at 12,500 to 13,000 entries/s and 4.5% at 36,000/s. A second implementation of Ed25519 had to save 10% to stay, which decided the deletion.

## Problem

In a wide area a node checks about 107 Ed25519 signatures per block: 31 prepare votes, 31 checkpoint signatures, the header and a bundle of
each member. At 40 blocks a second that was 25% of a follower's profile, and of the leader's. Every node must accept exactly the same
signatures ([signature-rule.md](signature-rule.md)).

## Fewer checks: none is safe and free

| Idea | Why not |
|---|---|
| Check only what a quorum needs | Already so: a tally stops at 31, and a block that 15 nodes have prepared is not checked again |
| Trust the authenticated channel for prepare votes | The votes become the node's lock, which it must prove in an election. One liar's garbage would leave it locked on a certificate that nobody accepts |
| Leave checkpoint signatures to the client | The node stores them and builds receipts from them, so a liar could spoil both |
| Let a subset of the nodes check each bundle | Every quorum must include an honest checker, which takes 29 of 45. That saves 16 of the 107, and honest nodes would vote for invalid blocks |
| Batch verification | It needs the cofactored equation, which accepts signatures that Go and AWS-LC reject |

These were rejected by argument, not built.

## Faster checks

Nearly all checks use the same 90 keys. With a table of each key's multiples, and one of the base point, a check is 80 point additions and
no doubling: about 560 field multiplications, a fifth of what AWS-LC does.

One thread, 90 keys in turn, AMD EPYC (Zen 5), Temurin 25. Other jobs loaded the machine, so each row has AWS-LC's time from the same run.

| Variant | µs per check | AWS-LC | Note |
|---|---|---|---|
| Tables on Bouncy Castle's field arithmetic | 32 to 66 | 34 to 67 | A multiplication takes 40 to 60 ns, and the table's cache misses a fifth of the time |
| Own field arithmetic with five 51-bit limbs | Not built | | 31 to 41 ns per multiplication, and 9 µs per inversion against Bouncy Castle's 2.3 |
| Tables, and one multiplication per vector lane | 18 to 29 | 37 to 55 | 53 to 80 ns for eight multiplications |
| **The same, copying the addends word by word** | 16 to 20 | 37 to 46 | The misses overlap: 4 µs instead of 6 |
| The same with huge pages, under more load | 22 to 23 | 57 to 58 | |
| The same with `-XX:UseAVX=2` | 36 | 50 to 54 | Four lanes, and too few registers |

**The wrong guess** was that a fifth of the multiplications would take a third of the time in plain Java. AWS-LC's assembly has 64-bit
multiplications with carry chains, which C2 cannot emit, so the first variant gained nothing.

The chosen variant splits the 80 addends over the lanes and adds the lanes at the end. A limb is a double of 21 or 22 bits, because fused
multiply-add exists on every vector unit and 64-bit integer multiplication does not. Of 19 µs, the kernel takes 7.4, the misses 4, the
inversion 2.3 and unpacking the addends 1.5.

In a shard at 33 blocks a second, the tables cut a node's processor time by 8.5% ([processor-time.md](processor-time.md)). The profile had
suggested 14%.

## Why it accepts the same signatures

- It computes [S]B - [k]A with k as an integer, by a complete addition formula, and compares the canonical encoding with R. That is AWS-LC's
  rule, also for keys with a small-order component. `Ed25519Test` compares both with Go on crafted signatures.
- No floating-point operation rounds by accident. `FieldKernelTest` computes the worst case of each column, and compares products of extreme
  limbs with `BigInteger`.
- Only nodes use it, and only for checking. Signing, clients, `verify` and `audit` stay on AWS-LC, so a second implementation checks every receipt.

## Costs

A table is 77 KiB and takes 1.5 ms to build, on a background thread after a key's 64th check. At most 256 exist. The kernel is used only once
it is measured to be twice as fast as AWS-LC, so a processor without SIMD never uses it. Compiling it all costs a node about 1.2 CPU-seconds,
and a node's RSS is 10 to 25 MiB higher.

Loading `DoubleVector` deoptimized the compiled coding kernel, whose blocking recompilation took 140 ms. Both vector types now load before
either kernel is compiled.
