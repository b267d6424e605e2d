# What is left in a batch and in a wake-up

## Problem

A follower's fixed cost per block was thought to be 30 µs for each batch that it sends or receives, against a floor of 6. The plan was to redesign the path from the replica to the socket.

**A profile of warm nodes refuted that.** Shares of a follower of 45 at 8,000 entries a second on the `wan` profile:

| Share | Work |
|---|---|
| 9% | Sleeping and waking: the event loop 4.3, compute threads 3, writers 1.5 |
| 6% | `sendmmsg` and `recvmmsg` |
| 5% | AES-GCM |
| 4% | Fragments, parity, headers and copies |
| 4% | Acknowledgements, the loop's budget and dispatch |
| 72% | Not the transport: signatures 16, hashing and coding 7, the writers and the index 8, the compilers 5, and the replica and its clients |

A broadcast was already encoded once. Without any Java code between the replica and the cipher, a node would save 8%. So the layers stayed, and the changes are local.

## Changes

The method is that of [warm-start.md](warm-start.md#method). Figures are ms per second, of a follower's 300 at 10,000 entries a second and its 170 at 1,000. Those under 2% are shares of the groups' profiles.

| Change | 10,000/s | 1,000/s | Verdict |
|---|---|---|---|
| Computations run on the event loop while they take under a quarter of a core (`ComputeExecutor`) | Loop and pool 200 to 190; wake-ups 569 to 426 | 139 to 132; 731 to 598 | Kept. Votes can wait behind a block's validation, about 2 ms; that was not measured |
| The loop's budget ends a turn only after 0.5 ms of debt, and reads the thread's clock every 10 ms | 192 to 190 | 133 to 132 | Kept |
| The JDK's AES-GCM instead of AWS-LC's | 5.3% to 3.9% | 7.2% to 4.8% | Kept for batches of up to 4 KiB, which was not measured by itself. Longer ones take a third more per byte, and are slow until C2 has compiled the cipher |
| One AWS-LC cipher for all peers, so that it stays in the cache | 5.3% to 5.0% | 7.2% to 6.4% | Dropped |
| `IP_PMTUDISC_PROBE`, so that the kernel draws no packet ids | `udp_sendmsg` 3.4% to 2.7% | 3.4% to 2.5% | Kept. A path below 1,228 bytes now uses TCP instead of IP fragments |
| Poll every 3.6 ms instead of 1.8 | 190 to 182 | 132 to 120 | Dropped. It adds 0.9 ms to each of five hops, and a longer block interval buys as much or more for that delay |
| No object per fragment, and lost batches expire | Not measured | | Kept: lost batches held up to 1 MiB per peer |

AWS-LC's library exports only its JNI functions, so it cannot be called directly. In a loop a short batch takes either cipher 0.5 to 0.9 µs, and in a node about 3.
That factor applies to most of the profile: after each wake-up the code and its data are cold.

## Left, in order

1. Streams and lambdas on the path of a vote: interface dispatch alone is 2 to 3% of the samples.
2. The replica's tick is 4% at 1,000 entries a second, whatever happens.
3. A histogram for each peer's vote delay is 0.5%, in atomic operations that one thread does not need.
4. The loop wakes twice for the first packets after a pause: once for the end of its interval, and once in `epoll`.
