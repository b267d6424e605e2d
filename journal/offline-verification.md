# Offline verification at 500 MB/s per core

## Problem

The target is 500 MB/s per core in bounded memory. A peak block of 340 KB carries a header signature, 31 checkpoint signatures and up to
45 bundle signatures. At about 60 µs each they allow 75 MB/s, so checking every signature cannot reach the target. Measured: 60 MB/s.

The other limit is SHA-256. An entry of 1 KiB costs 17 compressions, its leaf 2, the tree 2 and routing 1. With OpenSSL at 900 MB/s on the
loaded test machine, that allows about 750 MB/s.

All figures use `BenchmarkLog` (3.39 GB) on one core of a shared AMD EPYC virtual machine at load averages of 7 to 100. Differences
under 15% are noise. "Warm" is the extra time per extra pass over the same data in one process.

## Which signatures are needed

Headers are hash-linked, and so are each producer's leaves. The last signature of a chain covers the rest, so the verifier checks the last
checkpoint per segment and epoch, the last header per term, and the last bundle per producer, segment and epoch. The epoch boundary
matters: without it, a later epoch's quorum could rewrite an earlier epoch inside one segment.

An anchor has 31 signatures, but one that equals a verified checkpoint of its shard needs none. They are checked only to name double
signers or to report a cut tail.

The fast pass can fail far from the cause, so a failed segment is verified again with every signature to find the first bad position.

## Steps

| Change | 3.39 GB, cold | Warm |
|---|---|---|
| First version, last signatures only | 22.0 s | Not measured |
| Leaf hashes computed in one buffer | 21.6 s | 9.3 s (365 MB/s) |
| Plus one reused read buffer and a table of rejected public keys instead of `BigInteger` checks (not timed apart) | 21.7 s | 5.9 s |
| Plus `-Xmn16m` | 17.9 s | 7.9 s |
| Plus `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 14.4 s | 7.3 s |
| Instead `-Xmn4m`, inlining limits 50 and 500 | 16.9 s | 9.6 s |
| Chosen: parallel collector, `-Xmn128m`, limits 100 and 1000 | 11.9 to 12.7 s | 5.1 to 6.4 s |

Wrong guess: the flight recorder showed 18% in buffer allocation and 35% in leaf hashing, and fixing the hashing changed nothing in the
cold run. `perf` showed why: on one core, 41% of the run was the JIT compiler and 9% start-up, which the recorder does not sample. A young
generation small enough for the CPU cache was slower when warm, not faster.

The warm profile is now flat: SHA-256 58%, the kernel's copy 9%, Ed25519 6%, and nothing else over 4%. Not tried: hashing several entries
at once with SIMD, and mapping the files.

Making `SegmentReader.readNext` itself reuse its buffer broke two tests that keep blocks, so reuse is a separate method.

## Receipts

A receipt is 4.4 KB, and three quarters of it is a checkpoint that it shares with hundreds of others. Signatures were already verified once
per checkpoint, yet a million receipts took 35.7 s: 37% in JSON parsing and 11% in hashing the signatures for cache lookups. Matching the
raw end of the line against recent notes, and hashing only the checkpoint, gave 18.4, 20.5 and 29.7 s, together with the JVM options above.

## Joining segments in bounded memory

Merging segments in height order would need the shard of each file before reading it, and a special case for overlaps. Instead each
verified segment writes one digest per height into a sparse temporary file. Links between segments, overlaps, other members' copies,
anchors and receipts all become one comparison with that table, in any order. Signatures are read again only for a conflict.

A test that verifies a directory while it is written found that sealing renames files between listing and reading. An open segment is now
listed again after it is read.

## Lookup

An index cannot prove that it omitted nothing, since the tree commits to no order by key. A second authenticated structure would add hashing
to every append on every node. So the default says that it is unproved, and `--complete` reads the time range, whose bounds are provable
because log time never decreases.

Asking the index for 128 matches at a time took 41 s for a key with 200,000 consecutive entries, against 4.5 s for `read`. The client now
switches to whole pages where matches are dense: 8.1 s, beside 5.1 s for `read` in the same minute.
