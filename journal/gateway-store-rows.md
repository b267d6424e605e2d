# The gateway's cost per record, and a bound for its store

**Problem.** A post with an `Idempotency-Key` cost the gateway 150 µs, against 26 in the Java client, and the goal was 60. Keys and receipts never expired. **The goal is missed:** the cost fell by about an eighth.

## Changes

- A keyed entry took seven database operations. It now takes two, for its key. Entries, indexes and receipts share rows: all that one write has for a shard, keyed by the last number, so an old row is a valid row of one. A receipt stores only the hashes that
  differ from its neighbour's, and the delivery and most responses read from memory.
- Nothing is compressed, since sealed bytes and hashes do not shrink. The keys use tiered compaction: each flush of the spool also wrote a tiny file of random keys, and every fourth would rewrite their first level. That is the likely reason why 71dec37a slowed down; it was not isolated.
- The spool writes at most every 2 ms and the HTTP loops poll at most every millisecond, RELP responses share a write, a request has one timer on a wheel, and AES-GCM is native.

The changes were not timed apart: no quiet machine was available, and the noise below exceeds most of them.

## Results

`benchmarks/interfaces`, µs of the gateway or of `append` per record, as 71dec37a / this commit. Both ran **at the same time** on the same four Xeon cores with their eight nodes, on ext4, at a load average of 80 to 110 on 32 cores, without ahead-of-time caches. One run of 8 to 10 s each, after
30 s of warm-up, or 80 s for keyed posts. This commit also extracts patients from every record and classifies it for the index, which 71dec37a did not.

| Interface | 135 bytes | 1 KiB | 64 KiB |
|---|---|---|---|
| Keyed post | 98 / 83 | 121, 109, 106, 107 / 100, 105, 97, 91 | 749 / 870 |
| Post without a key, starved to about 2,000 a second | 219 / 158 | 350 / 227 | 1,456 / 2,196 |
| Batch of 100 | 51 / 41 | 71 / 57 | 819 / 841 |
| RELP | 76 / 72 | 103 / 107 | 1,161 / 1,302 |
| Followed file | 43 / 34 | 53 / 53 | 644 / 755 |
| `append`, with its start | 42 / 45 | 88 / 74 | 1,432 / 930 |

With four cores to itself, on tmpfs and a busy machine, a keyed post took 103 to 119 µs on 71dec37a with its cache, and 88 to 99 µs without one here, in two runs of each. In the second, after only 16 s of warm-up, posts without a key were slower
than on 71dec37a (90 against 71 µs), and so was a run of `append` of 3.5 s (123 against 68).

## Why it is not 60

The wrong guess was that the store was the limit. After its redesign the profile of a keyed post is flat:

| Part | Share |
|---|---|
| Java code, of which no method has 2% | 42% |
| The kernel, mostly the socket's write, which on loopback includes the receiver | 21% |
| The collector and the compiler | 8% |
| SHA-256 and other stubs | 8% |
| RocksDB | 7% |
| zstd, mostly building a Huffman table for each entry | 7% |

A batch's record costs 57 µs, so the request is about 40, and even a free request would only just meet the goal on this machine.

| Collector, keyed posts | µs | ZGC beside it |
|---|---|---|
| G1, 400 MB young, huge pages | 83, 83, 95 | 88, 91, 91 |
| Parallel, huge pages | 103, 85, 84 | 99, 97, 93 |
| Generational Shenandoah, huge pages | 111, 98, 102 | 99, 97, 93 |

ZGC stays, since that gain is near the noise and [the pauses](gateway.md) are not.

## The bound

Every quarter of the retention the store marks how far each queue and shard has come, and deletes up to a mark once that is old enough. The old rows have no time, and need none. Age is running time: by the wall clock, a gateway that was down for a month would forget
the keys of exactly the requests that are then retried. A compaction filter would avoid the scan of the keys, but RocksDB offers none in Java. A new request of old records can outlive their receipts, and its retry is then a 410.

## Left

1. Measure on a quiet machine, for ten minutes, and try G1 there.
2. A record is hashed four times: for its key, its salt, its leaf and its receipt. That is about a fifth of the cost at 64 KiB, which has not improved.
3. An entry passes through six threads. One thread per shard for spooling, signing and receipts would keep it in one cache.
4. RELP submits each message by itself, and costs twice as much as a file's line.
5. The Bloom filters stay in memory, at 1.25 bytes for each retained key.
