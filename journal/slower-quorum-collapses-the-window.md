# Waits with 14 members down or lying

## A slower quorum collapsed the block window

With 14 of 45 members down, a run on 45 machines had a p50 of 316 ms, and after 9 s its receipts were up to 3.7 s late for 7 s. That run left no trace. What follows is a mechanism with the same symptoms, found in the simulator, and no proof that it was the cause.

The window allows a block 1.5 times its base time and 100 ms, which is about 250 ms in a wide area, and takes any more for a queue. A bare quorum waits for its slowest machine in every round. Once a block takes longer than the allowance for that reason,
the window lowers the throughput, and the lower throughput lowers the window. The base time was meant to be measured again when the shard is unloaded, but the window never falls that far.

Simulator, 16 members at 12,500/s, five down, and one survivor with slower syncs (`--fault SLOW_BARE_QUORUM`). One seed; p50 / p99 in ms.

| Syncs slower by | Before | The allowance follows the quorum's hop, by at most 150 ms | **It follows the hop's excess over the median peer's** |
|---|---|---|---|
| 40 ms | 264 / 305 | | |
| 70 ms | 390 / 1,449, with 3 s of backlog | 390 / 1,066 | **387 / 596** |
| 110 ms | **2,700 entries/s, without end** | 556 / 2,287 | **511 / 1,091**, and 500 / 600 from the fifth second |
| 200 ms | | 6,000 entries/s | 9,000 entries/s: five blocks of the largest size are in flight |

The middle column also raised the light members' p99 on saturated disks from 630 to 830 ms, since a hop includes the wait for the disk. The last column was measured with the whole excess, whose noise raised that p99 to 1,389 ms in one seed.
The rule now counts only the excess over 1.5 times the median, and the same p99 is 630 to 660 ms.

If *every* member's syncs slow down by 110 ms (`--fault SLOW_SYNCS`), the median rises too, and the shard fell to 4,500 entries a second in three of three seeds. So a block is also expected to take three times the node's shortest recent write,
which has waited for no other. A moving average that falls at once and rises by an eighth took in too many long writes on saturated disks (1,045 ms in one seed); the least sample of half a second does not (630 to 646 ms).
Not built: raising the base time whenever a smaller window leaves blocks as slow. A saturated processor's rate varies enough to trigger that again and again.

Wrong guesses: a survivor that is descheduled for up to 100 ms half of the time gave 259 / 385 and no collapse; an occasional gap between commits lets the base time rise. A trace of 45 real processes on one shared machine showed only its lack of processors.

## False chunks

Fourteen followers with `FALSE_DATA` and `BAD_CODING` had a p99 of 2.1 s on real machines. The simulator showed four waits:

| Wait | Change |
|---|---|
| Each false chunk spoiled a decoding, and the next attempt took in further ones | For a minute after a false chunk, a node checks each path on arrival. Doing so always would hash every byte once more |
| A false chunk counted as delivered, so its relay was not reported absent and got no substitute | It no longer counts |
| A node waited for the block to be overdue, although too few relays were left | It reports at once when fewer than `k` peers are usable, which also covers closed connections |
| The followers mute the liars, which then lag, and lagging peers made blocks four times rarer | They are 2.5 times rarer, as under a light load |

With 45 members at 12,500/s, the first three together took the p99 from 410 to 325 ms, and that of the first second from 490 to 388. The last took 30 to 50 ms more off the later seconds, in runs that differ in other changes too.
At 8,000/s on 500 Mbit/s, all four and the removal of the checkpoint round give 164 / 301, against 215 / 354.

When 14 members crash and return after 5 s, at 12,500/s on 500 Mbit/s, the worst second's p99 is 349 ms at the crash and 251 ms during the return (`--fault FOLLOWERS_RESTART`). None of this was repeated on separate machines.

## Left, in order

1. Repeat both cases on separate machines, with the leader's block time, window and pacing rate logged.
2. The leader sees no relayed chunk, so it alone goes on serving liars that the followers have muted: with 16 members it sends 7 bytes per entry byte, at the lowest priority. On a real host that also costs its event loop. It could leave committed blocks to other holders.
3. If the routes of *all* members lengthen at once, the window still depends on a gap between commits to measure its base time again. That was not run.
