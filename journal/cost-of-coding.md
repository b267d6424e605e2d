# The cost of coding beside the peak

## Problem

[On 45 machines](fewer-batches-on-45-machines.md), coding cost a node 13 µs per entry of 1 KB, where the design assumed 3.4, and raised the p99 by over half. The target is 10%.
That entry blamed the replay. **That guess was wrong: the replay was 8% of the coder's time.** That run also measured only its first large range, which is slow until the compiler has seen the coder.

`CodingBenchmark` codes 176,400 entries from real segments with `k = 17`, a node's JVM options and an empty page cache. Every figure here is from three threads of an AMD EPYC
whose load average was 80 to 400, so the threads' siblings were busy.

## Roofline

A range commits to `4k` fragments, and a signer vouches for all of them. So each node computes and hashes four times the content, of which it keeps one part in 68.

| Per entry | Work | Calculated, µs | Share before, from the page cache | Share after, in a node |
|---|---|---|---|---|
| Hashing 68 cells | 70 blocks of SHA-256, at a measured 25 ns | 1.7 | 34% | 23% |
| Parity | 890 products of 64 bytes, at one per cycle | 0.3 | 19% | 19% |
| Checking the copy, and the tree | 22 blocks | 0.6 | 12% and about 3% | 11% and about 4% |
| Reading blocks and headers | Two copies and a checksum | 0.3 | 14% | 25% |
| Replay | None | 0 | 8% | 3% |

The floor is about 3 µs with this format.

## Changes

Three alternating runs. Each figure is the mean of a process's third to fifth range, in µs of the coding thread per entry. All give the same fragment root.

| Build | Runs | Allocated bytes per entry |
|---|---|---|
| Before | 8.9, 9.2, 9.0; the first range 13.6 to 14.8 | 1,745 |
| **After** | **7.5, 7.6, 7.8;** the first range 11.9 to 12.7 | 1,150 |
| After, but with a full replay | 7.9, 8.4, 7.6 | 1,485 |
| After, but each stripe is hashed by itself: 68 cells take 80 lanes, and 1.1 MB of buffers | 8.1, 8.2, 7.8 | 1,300 |
| After, but with the old hash kernel, whose message schedule ran before the rounds (29.6 ns per block against 24.7) | 7.8, 8.2, 8.3 | 1,120 |
| After, but with buffered reads | 7.4, 7.7, 7.1 | 1,150 |

So the gain is 16%, and each part is barely above the noise. An early pair of runs gave 8.9 and 6.7.

**Direct reads save no processor time.** I expected them to, as direct writes do. They stay because a buffered scan fills the page cache at 13 MB/s, and its readahead, 8 MiB on this machine,
shares a queue with the log's writes. What that gains in latency was not measured.

All members code the same range at the same time, so a burst delays a quorum. These bursts are gone; none was measured by itself:

- The end of a range coded 8 MB of leaf hashes and built the whole tree without a pause, in about 50 MB of large arrays. The tree now grows with the blocks, and each stripe is paced.
- Every node read its pending file back at full speed when the certificate arrived.
- The pacer did not count the time of the work after a sleep, so "1.25 times the write rate" was barely that rate, and a late range ran at 32 MiB/s. The rate now rises smoothly with the delay.

## Why a signature is as safe as before

The replay checked that a block's summary follows from its payload. A quorum has already certified that, so it matters only that the bytes are the certified ones:

1. `RangeWriter` hashes every entry, and compares the payload's hash with the header. `RangeCoderTest` flips each bit of several payloads, and stores an altered block under a valid checksum.
2. Each header must name its parent's hash, from the start state up to a stored checkpoint. The leaves must give the last header's tree root.
3. The start state is part of the content. It comes from a segment's snapshot, whose signatures and state hash are verified, and a replay of that segment up to the range.
   So only a range's last segment is replayed, which is a quarter of a full range on average.
4. The file is synced and read back before the node signs.

An independent tester (a model) read this argument and the code, and found no gap. It asked for the test of the tree's nodes, which no certificate covers.

## On real processes

Four nodes were patched to use `k = 17` with one fragment each, and took 12,500 entries a second on loopback, with a period of 10 s. They shared the three threads with the generator and other programs.

| Three alternating runs | p99, ms | The coding thread, ms/s | Collector threads, ms/s |
|---|---|---|---|
| No policy | 430, 114, 97 | | 4.5, 5.2, 4.2 |
| Before | 576, 148, 200 | 84, 100, 97 | 4.7, 4.4, 4.5 |
| After | 475, 185, and a run with 10,148 failed appends | 101, 102, 82 | 9.2, 8.6, 6.7 |

**These runs show no gain, and the machine was too noisy to show one of this size.** The old coder had finished five ranges in each run and the new one six. In the last pair, which also counted the bytes read,
they took 9.2 and 7.4 µs per entry. In two runs with both builds in one shard, at load averages up to 580, the thread took 82 and 60 ms/s before, and 71 and 61 after.
The collector took a quarter more there, although it takes less in the benchmark. The likely cause is the cell hashes of all fragments, up to 2 MB, which now live until the range ends. That was not traced.

[540 nodes](release-on-540-nodes.md) ran this code at the peak with 0.41 to 0.42 core each, coding included. That cluster had no equal stage without coding, so **the target of 10% is still not shown.**

## Options that were not built

| Option | Estimate | Why not |
|---|---|---|
| Trust the record's checksum, and take the leaf hashes from the segment's index | 11% | A CRC does not tie the content to the chain |
| An additive FFT for the parity: about 135 products per column instead of 867 | 10% | A second kernel, with a truncated transform for each `k` |
| Members share the fragments' roots, and accept one that `f + 1` computed | 25% at best | A new protocol, and each slow member forces the others to compute all |
| Commit to 45 fragments instead of 68 | 15% | It changes the stored format, and [shrinking a cluster](fragment-sets.md) needs the others |
| A lower priority for the coder | Unknown | The event loop has a higher one already, where the node may raise it. A starved thread would delay every safepoint |

## Lookups in coded ranges

`LookupBenchmark` with four members, 100 small entries per key and ranges of up to 4 MB, one run each:

| Network | Log | Lookups | p50 | Worst |
|---|---|---|---|---|
| Loopback | 1,000,000 entries, coded | 60 | 0.43 s | 1.85 s |
| `wan` | 400,000, full copies | 30 | 0.56 s | 1.94 s |
| `wan` | 400,000, coded | 30 | **4.7 s** | **8.2 s** |

**The target of 2 s is missed on wide-area links.** A first `wan` run with 1,000,000 coded entries did not finish its 60 lookups in four minutes. Each match fetches its whole block and then a stripe of leaf hashes,
eight matches at a time, over TCP with 2% loss. The round trips alone explain 0.8 s; the rest was not traced. Next, fetch only the cells that hold the entry, and the hashes at the same time.

## The fragment store in S3

A tester who had not written the store (a model) ran the unchanged programs as four members, with SeaweedFS. Three shared one location, whose prefix had a space and an umlaut.
Each attempt ran once. None lost an entry or deleted a needed copy.

| Attempt | Result |
|---|---|
| Objects truncated, emptied, extended, and replaced with another member's or another range's | Each is reported and repaired |
| The server killed; the server paused, with a restart of one node | Appends continue, coding waits, reads of coded entries are refused while it is down, and no repair starts. All resumes afterwards |
| A wrong secret; credentials that only read; credentials that only write and list | The node signs nothing more, keeps its local file and logs the cause. It resumes without a restart once the file is corrected. `check` finds only the first, since it only lists |
| A member's bucket deleted | All 87 files are rebuilt. SeaweedFS created the bucket again by itself |
| Ten objects deleted while the node is stopped | Rebuilt in 4 s |
| A wiped disk | The node finds its 15 objects, and uploads none again |
| `fragment_store` removed from every node | Nothing is signed or deleted, and everything reads back once it is restored |
| Four kills, 0 to 60 ms after a file was ready to move | Every entry reads back |
| Retention in a versioned bucket, beside another cluster's files | The first range's objects go with their versions, and the other cluster's stay |

No user interface accepts a custody certificate, so false ones were tried only on the ledger: `CertifiedRangesTest` forges a signature in five ways. No process has sent forged custody messages.
