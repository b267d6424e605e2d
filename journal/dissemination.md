# Coded chunks against whole blocks

## Problem

A leader that sends each block to 44 followers needs 44 times the log's rate: 4.5 Gbit/s at 12,500 entries/s. On a 1 Gbit/s link the limit
is about 2,750/s. The default sends each follower one Reed-Solomon chunk, which the follower relays. `send_whole_blocks` keeps the other
design for comparison.

## Results

45 virtual machines, `wan`, each link capped at 1 Gbit/s; single runs of 10 to 12 s ([docs/performance.md](../docs/performance.md)).

| Design | Offered | Receipts a second | p50 / p99, ms | Most bytes sent per entry byte | Leader changes |
|---|---|---|---|---|---|
| Whole blocks | 1,000 | 994 | 151 / 179 | 64 | 0 |
| Whole blocks | 2,500 | 1,540 | 3,437 / no receipt | | 1: the leader handed over |
| Whole blocks | 12,500 | 46 | No receipt | | 19 |
| Chunks | 12,500 | 12,500 | 204 / 287 | 2.23 | 0 |
| Chunks | 20,000 | 20,042 | 263 / 325 | 1.99 | 0 |

One of 45 generators missed the start of the first run. Whole blocks saturate earlier than 2,750/s for two reasons: parity and headers make
44 copies 64, and the test network's tunnel carries about 500 Mbit/s at MTU 1500, less than the cap. The leader sent 500 Mbit/s
at 1,000/s already.

Whole blocks save a hop, which is why blocks whose copies together stay under 128 KiB still go whole.

## The code rate

[code-rate.md](code-rate.md) has the rules that replaced those of this section and the last.

| `k` of 44 | Bytes per entry byte at 12,500/s | Time to collect `k` chunks, p50 |
|---|---|---|
| 22 | 2.73 | 27 ms |
| 28 | 2.26 | 30 ms |

`k` follows the live peers: with 14 nodes down it is 19 of 30, the bytes stayed at 2.29, and chunks took 28 ms. The latency in that
state, 266 / 404 ms, comes from the votes: each of three rounds waits for the farthest survivor, and takes 50 ms instead of 29.

Liars that stay connected and withhold their chunks count as live. `k` is then 28 of 30 honest chunks, so a few losses force a pull.
Lowering `k` when dissemination is slow was not built, because congestion has the same symptom and a lower `k` makes it worse.

## Large packets

At MTU 9000 a 14 KB chunk is two fragments, and its one parity fragment adds half: 3.04 bytes per entry byte instead of 2.22. The test
network drops 2% of packets whatever their size. Chunks of up to three jumbo fragments now go without parity, and the block's own
code covers the 4 to 6% that each hop loses. On 540 nodes that took the bytes from 3.2 to 2.24, and collecting `k` chunks took 34 / 65 ms
against 35 / 66 before.

## Liars that vote and relay nothing

The code rate follows the peers that vote, so 14 liars that stay in step and relay no chunk leave `k` = 28 with 30 honest relays. In about one block of 40, three
of those lose their chunk from the leader, and then nobody can decode. Flooding liars do this by accident, once they fall behind. On 45 machines at 12,500/s, three such
runs delivered 2,319, 2,477 and 9,575 entries/s, with 8, 2 and 4 leader changes: followers pulled chunks from liars that claimed to hold the block, at 250 ms a try.

- A default of `k` = 26 would send 2.4 bytes per entry byte by calculation, over the target of 2.3.
- Reports of each follower's relay count would need a new message, and liars could relay just enough.
- Chosen: the leader uses `k` = 24 for a minute after more than `f` peers have asked it for chunks of one block, and while it is losing votes. A follower's second try goes to the leader.

In the simulator, with 11 MB/s and all chunks of the liars dropped, the p50 per second was 163 to 669 ms before, and 131 to 133 ms from the third second on afterwards.
