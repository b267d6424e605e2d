# The code rate, substitute relays and the relay budget

## The problem

The busiest node sent 2.2 bytes per entry byte, and the target is 1.7. `k` came from three percentages and a 30 s mode. None of them knew how many relays deliver:
under saturation `k` exceeded the 30 honest ones, and with 14 followers that withheld relays and votes every block needed repair.

Figures are from the simulator, one seed each unless several are listed, and with a fault the five seconds begin with it:

```sh
bin/testkit sweep --members 45 --link 1000 --rate 12500 --seconds 5 --no-recovery [--fault FOLLOWERS_LIE --lies ...]
```

Bytes are per entry byte without Ethernet, IP and UDP headers, of the median and the busiest node. The busiest member sends 23%. Times are p50 / p99 in ms.
One run of 45 real processes on `bin/testkit network` gave no usable figure: the shared machine's load average was over 200.

## Options for fewer bytes

The header and stripe rows are throwaway prototypes in the simulator's datagram model. They count bytes and losses, and no added processor time.

| Option | Bytes | Seed 1 | Seeds 2 and 3, p99 |
|---|---|---|---|
| Before: `k` = 28 | 1.97 / 2.27 | 115 / 136 | 151, 130 |
| `k` = 31 | 1.82 / 2.12 | 115 / 137 | |
| `k` = 33 | 1.72 / 2.05 | 115 / 137 | 153, 131 |
| `k` = 35 | 1.65 / 1.94 | 118 / 142 | 162, 138 |
| `k` = 37 | 1.59 / 1.88 | 122 / 145 | |
| `k` = 39 | 1.51 / 1.84 | 124 / 147 | |
| `k` = 28, relays omit the header and the Merkle path | 1.89 / 2.21 | 114 / 136 | |
| The same, `k` = 33 | 1.66 / 1.97 | 115 / 137 | |
| `k` = 28, stripes on the second hop | 1.80 / 2.11 | 115 / 136 | |
| `k` = 28, stripes on both hops | 1.83 / 2.14 | 115 / 136 | |
| `k` = 32, stripes on the second hop, no header or path | 1.54 / 1.84 | 116 / 138 | |
| **`k` = 33 and the relay budget** | **1.72 / 1.77** | **116 / 138** | 154, 131 |
| `k` = 34 and the relay budget | 1.67 / 1.72 | 117 / 140 | 158 |
| `k` = 35 and the relay budget (`data_chunk_percent = 80`) | 1.64 / 1.68 | 120 / 143 | 164 |

- **`k` is nearly free up to 33.** The prepare certificate waits for the fourth of five sites anyway. Beyond that, a few lost chunks make a node wait for the fifth.
  So 1.7 on every node costs 7 to 13 ms of p99. Latency ranks above bytes, and the default stays at 33.
- **The relay budget** is the largest gain for the busiest node, whose forwarded bundles were 0.3 of its bytes. It uses the member's share of the log, and not the bytes forwarded:
  after a leader change all nodes forward a backlog at once, and all would omit their chunks.
- **Stripes** are the single redundancy layer: no datagram parity, and each packet position of the chunks is its own codeword. They save 7 to 9%, less than the 12% of parity, because each packet needs its
  own tag. Not built. On the second hop alone they leave the leader's bytes as they are. On both hops a follower relays a partial chunk, which no Merkle path proves, so a bad relay could not be told from a bad leader.
  Encrypting each packet also costs three times the processor time ([datagram-path.md](datagram-path.md)).
- **Smaller headers** save 4% at the followers and nothing at the leader. Not built: without the path nobody can be blamed for a corrupt chunk, and without the header a node that lost the leader's chunk must fetch it.

At 220 Mbit/s, 12,500 entries/s had a p99 of 767 ms before. It was 301 with this change alone, and 515 and 302 (seeds 1 and 2) together with the controller's later changes. The links count as saturated there, and the first seconds' backlog is still draining.

## Options against faulty relays

| 14 followers | Before | Limit falls by 1 per repair | Limit falls at once | And substitutes (`k` = 34) | **Final** (`k` = 33) |
|---|---|---|---|---|---|
| Crash | 145 / 328 | 144 / 487 | 143 / 296 | 142 / 241 | **142 / 316** |
| `WITHHOLD_RELAYS` | 141 / 259 | 124 / 255 | 123 / 250 | 123 / 224 | **123 / 183** |
| And `WITHHOLD_VOTES` | 263 / 429 | 161 / 548 | 170 / 369 | 171 / 294 | **148 / 293** |
| `SILENCE` | 151 / 460 | 159 / 492 | | | **145 / 369** |
| `WITHHOLD_RELAYS`, 220 Mbit/s, 8,000/s | 156 / 237 | 1,698 / 4,179 | 730 / 2,493 | 154 / 268 | **154 / 268** |

The p99 belongs to the first second, in which it is 357 after the crash and 420 after the silence. From the third second on it is 162 to 186. The final column includes other changes to the controller,
and the cause of its slower crash row was not isolated. With `WITHHOLD_RELAYS` and 18,000/s offered at 220 Mbit/s, the throughput rose from 9,357 to 11,412.

| Step | Result |
|---|---|
| The leader sends the missing chunks to each follower | The two collapses at 220 Mbit/s: 30 followers ask for five chunks each, which is several times the leader's upload. Substitutes need each chunk once |
| Vote parity counts the peers that vote, and not those that claim a height | With relays and votes withheld, the p99 of later seconds fell from 229 to 270 to 167 to 175 |
| Limits apply under saturation | With 25 members at 25 Mbit/s, queue drops took `k` from 18 to 12, which adds traffic. Lowering it by one, or only for relays absent from three blocks in a row, did not stop that. Limits are now ignored there |
| 85% on saturated links | 1.51 bytes and 187 / 286 at 220 Mbit/s. But over 12 seeds of the 25 Mbit/s case, two elections against none, and a light members' p99 of 2,327 against 1,615. Dropped |
| A shortage is reported without waiting for the prepare certificate | No gain: 336 for the crash and 399 for the silence. Dropped |
| Liars relay for 2.4 s and withhold for 0.6 s, and refuse repairs (`k` = 33) | 120 / 256, and 146 / 256 without their votes |
| Liars starve 13 honest nodes and refuse repairs | 206 / 268. Without their votes, **two seconds with a p99 of up to 1,072**, and then 170. Open |

While relays withhold, `k` is 24 or 25 and honest nodes send 2.2 to 2.7 bytes, because they still relay to the liars.

## Two faults found on the way

- With 25 members at 25 Mbit/s, the leader handed over in 6 of 12 seeds, before and after this change. Under a light load only its own bursts had found the links' limit, so it seemed narrow.
  It now needs a backlog too, which left 2 of 12.
- The leader chose whole blocks by its own rate, and paced them by the quorum's. With one link of 10 Mbit/s and liars that claim the same, the shard fell to 4 blocks a second.
  With the quorum's rate for both, the worst of ten seeds carried 837 entries/s instead of 514.
