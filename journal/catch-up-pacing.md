# Pacing of catch-up requests

**Problem.** One of four members, 2.15 GB behind, was not ready after 45 s in three of three starts. The last had fetched 27% of the entries:
13 MB/s, although three peers serve 32 MiB/s each. The machine had 32 idle cores.

**Likely cause.** `BlockServer` drops a request when the requester's token bucket is empty. `BlockFetcher` then waits 250 ms plus 1 s per 2 MB
of payload, and avoids that peer for 5 s, which empties the other buckets sooner.

| Option | Wiped node | Node that kept its disk |
|---|---|---|
| No pacing | 13 MB/s | Not ready after 45 s |
| The requester estimates its bucket at each peer, and asks only while it is at most 125 ms ahead of 8/9 of the rate | 2.0 GB in 30.2 s, 66 MB/s; its log verified | **The process ended in both runs.** The one whose log was read had `OutOfMemoryError: Java heap space`, 25 s after it listened |

Pacing was first reverted, because a slow node is better than one that exits.

**The heap.** Reading the code gave a cause. A node within 256 blocks of the head fetches signed headers backwards, and those have no checkpoint between
them. The fetcher always went as far as the next checkpoint, so it could hold 256 blocks of 6 MiB. Now a run of over 96 MiB without a checkpoint does not count as
linked, so the node asks for certified ranges, and the fetcher stops at 192 MiB. No heap dump confirmed the cause, and no automated test covers it.

**Decision.** Pacing is back, with that bound. A node that kept its disk caught up 1,478 MiB in 30 s, and 1,757 MiB in 31 s with a heap of only 400 MiB.
