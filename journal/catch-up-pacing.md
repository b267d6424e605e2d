# Pacing of catch-up requests

**Problem.** One of four members, 2.15 GB behind, was not ready after 45 s in three of three starts. The last had fetched 27% of the entries:
13 MB/s, although three peers serve 32 MiB/s each. The machine had 32 idle cores.

**Likely cause.** `BlockServer` drops a request when the requester's token bucket is empty. `BlockFetcher` then waits 250 ms plus 1 s per 2 MB
of payload, and avoids that peer for 5 s, which empties the other buckets sooner.

| Option | Wiped node | Node that kept its disk |
|---|---|---|
| No pacing | 13 MB/s | Not ready after 45 s |
| The requester estimates its bucket at each peer, and asks only while it is at most 125 ms ahead of 8/9 of the rate | 2.0 GB in 30.2 s, 66 MB/s; its log verified | **The process ended in both runs.** The one whose log was read had `OutOfMemoryError: Java heap space`, 25 s after it listened |

**Decision.** Pacing is committed and reverted, because a slow node is better than one that exits. The simulator's scenario tests and 2,000 seeds
pass with it. What fills the 1 GiB heap is not known, and the unpaced runs ended too early to show whether they would fill it too.
Next: repeat with `-XX:+HeapDumpOnOutOfMemoryError`, fix that, and restore the pacing.
