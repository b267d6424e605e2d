# The cost of an append through each interface

**Problem.** A single post should cost the gateway 60 µs, and the client half of what it did in 71dec37a. RELP cost twice a file's line, and a post of 64 KiB had become slower. **The first two goals are missed.**

## Result

`benchmarks/interfaces`, three alternating runs of each build on a 32-core AMD EPYC, with tmpfs. Four instances ran at once, each with four cores for the measured process and four for its nodes and its load. Other tenants took 1 to 27% of the time.
Each figure is the median and the range of the µs per record, over 4 to 7 s after 12 to 42 s of warm-up. They include all changes since 71dec37a, such as [those of the store](gateway-store-rows.md).

| Interface | 135 bytes: 71dec37a | Now | 1 KiB: 71dec37a | Now | 64 KiB: 71dec37a | Now |
|---|---|---|---|---|---|---|
| Keyed post | 198 (197-198) | 147 (126-151) | 212 (204-226) | 160 (143-174) | 1,143 (923-1,415) | 938 (912-984) |
| Post without a key | 137 (131-163) | 123 (111-127) | 159 (152-208) | 138 (124-145) | 1,022 (901-1,076) | 1,048 (854-1,094) |
| Batch of 100 | 79 (60-84) | 49 (47-52) | 94 (77-98) | 62 (62-64) | 757 (648-859) | 739 (690-788) |
| RELP | 105 (103-156) | 61 (54-61) | 165 (139-212) | 78 (74-82) | 1,106 (1,026-1,230) | 873 (752-962) |
| Followed file | 65 (60-66) | 44 (44-45) | 77 (65-80) | 58 (53-64) | 941 (720-1,027) | 851 (849-855) |
| `append`, with its start | 62 (40-74) | 58 (43-76) | 77 (51-140) | 84 (72-89) | 2,446 (1,420-2,571) | 1,350 (1,166-1,779) |
| Java client, sealed | | 20 (18-21) | | 32 (28-35) | | 310 (301-392) |

In those runs the program did not seal with the client of 71dec37a, so its figures are left out. Afterwards both builds ran at the same time on four busy Xeon cores, with entries of 1 KiB. **The sealing client has gained nothing:**
19.0, 18.3 and 18.4 µs against 18.7, 17.7 and 17.5, and `append` took 44 and 45 against 39 and 40. Both now also classify each entry for the index.

Posts cost far more here than in earlier runs on Xeons, for both builds; that was not traced.

## Changes

Two gateways ran at the same time on four busy Xeon cores, one with these changes and one without. A keyed post took 143, 120, 98 and 139 µs against 160, 125, 114 and 148. RELP, starved to under 2,000 messages a second, took 150 against 177.
The changes were timed only together, so the table gives the share that each part had in the profile before.

| Part | Share before | Change |
|---|---|---|
| RELP's prefixes, matched again after each character | 8% of RELP | One match on the frame's first bytes |
| RELP's buffers, and a hash that only an id needs | 3%, and 1% | One array of the frame's length |
| A `statfs` for each message | 2% of RELP | At most one a millisecond |
| Copies: a post allocated 37 KB | Spread out | Five fewer copies of the entry, and a reused buffer for the receipt's line |
| Syncs of the spool | 5% | Every 4 ms instead of 2 |
| A lookup of an absent key | 3.1% | `keyMayExist` first. It still has 2.9%, so the guess that the binding's exception costs was wrong |

A bundle now leaves every sixteenth of the receipt time, and a busy producer's timer keeps running, so callers wake no thread. In a wide area that is a bundle every 9 ms instead of 4, which adds about 2.5 ms to the mean wait. The gain was not measured.

## Why it is not 60

The profile of a keyed post stays flat:

| Part | Share |
|---|---|
| Netty and the kernel, to read the request and write the response | 22% |
| RocksDB, with its syncs | 16% |
| SHA-256, HMAC and AES | 11% |
| The collector and the compiler | 9% |
| zstd | 7% |
| Other Java code and thread switches, of which no method has 2% | 35% |

A batch's record costs 62 µs in the same runs, so even a free request would miss the goal there. SHA-256 takes 6% at 1 KiB and 10% at 64 KiB, and an entry is still hashed four times.

| Tried | Result |
|---|---|
| G1 with huge pages and 96 MB of young generation, beside ZGC | 135, 115, 96 and 127 µs against 143, 120, 98 and 139. Not worth [its pauses](gateway.md) |
| zstd at level -1, without Huffman tables. zstd is 30% of the Java client | It saves 2.4 µs for a pgaudit line and 3.5 µs for a FHIR example, which then take 20% more bytes on 45 nodes for years |

A load generator at 340 entries a second, from its 40th to its 60th second, takes 0.15 core: 27% in the compiler, 9% to warm up the vector code, 21% to sign and send bundles every 4 ms, 15% for receipts with five signatures, and 10% for its own thread.

## A gateway beside a busy peer

A failover took 0.1 to 1.1 s in seven kills, pauses and switches. The long waits have another cause: while one gateway always has a bundle in flight, no numbering of the other can commit, so its requests waited for their timeout. The active gateway cannot
see that, so it cannot yield. The other now answers 503 at its first conflict after 1.5 s, and the retry is saved once at either.

## Left, in order

1. One thread for each shard's spool, signing and receipts. It was not built: the three threads' own hand-overs are about 5% of the profile.
2. Trace why `append` of 1 KiB costs an eighth more than in 71dec37a.
3. Sealing calls `stat` for each entry, 4% of the Java client, so that a removed recipient takes effect at once.
