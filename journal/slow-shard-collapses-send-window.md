# A slow shard collapsed a client's send window

**Found by** an independent tester (a model). With one of four members down and syncs of 1 s on another, a receipt took 3 s. A client with 100 lines a second
saved 26 a second, and after a minute its oldest line had waited 45 s.

**Cause.** `SendWindow` took every delay above the lowest one plus 0.7 s for its own queue, and halved itself at every change of node. Receipts of a slow shard vary by more
than that, and come in bursts over 2 s apart. A resent bundle that was saved already also gave a false low delay. After an outage the window likewise restarted at 16 KiB.

**Fix.** The certified heights tell a pause of the shard from a queue (`CheckpointIntervals`).

- A pause makes no receipt late. After one, the next bundle sets the base delay, and a window that was not full may grow to four times its use.
- The halving is undone if a pause explains the stall, or the receipt is not late.
- Base delays count from the first transmission, and the allowed queue grows with them, up to 3 s.

**Test.** `SendWindowTest` runs the real window against a model of a shard. The table has its longest waits, for 300 entries a second.

| The shard slows to | Before | After |
|---|---|---|
| A block a second, and 2 s to its receipts | 17.6 s | 4.2 s |
| 3 s, in bursts each second | Over 74 s | 7.2 s |
| 2 s, with jitter of 1.5 s | Over 73 s | 4.4 s |
| 1.2 s after an outage of 20 s; time until a new entry is saved | 18.1 s | 5.1 s |
| 2.5 s gradually, while blocks stay frequent | 24 s, recurring | 15.5 s, once |

In the tester's case on real processes, two corrections before the final code, the oldest line had waited at most 6.1 s at the ends of six 10 s intervals.
With the final code, on a busy machine, it waited 14.4 s once and 3 s from then on. That run was not traced. The last row of the table shows such a wait, which the next section corrects.

The fault schedules ran on 32 cores, two at a time, in three alternating runs of one build with each window. All 24 runs passed. Each cell has the longest waits, and any throughput in entries a second.

| Schedule | Earlier window | This one |
|---|---|---|
| `slow-bare-quorum`, 7 members | 2.0, 6.2, 6.0 s | 1.1, 1.5, 0.7 s; the second run ended two terms, not one |
| `narrow-links` | 4.6, 6.8, 4.5 s; 3,518 to 3,594 | 7.3, 4.7, 6.3 s; 3,454 to 3,565 |
| `narrow-follower-links` | 4.8, 7.9, 4.9 s; 3,927 to 4,002 | 4.7, 4.1, 7.8 s; 3,738 to 3,972 |
| `shared-links` | 4.7, 5.4, 3.5 s; 3,842 to 4,099 | 3.3, 3.9, 5.4 s; 3,757 to 4,065 |

An earlier build ran all four at once, at a load average of 70 to 99, before the last correction of `CheckpointIntervals`. Then 5 of 12 runs passed with the earlier window and 4 of 12
with this one, with waits of up to 13.4 and 17.9 s, and one election with this one. So it does not help a machine whose processors are saturated. The restart of 45 members was not run.

**What failed.**

| Option | Result |
|---|---|
| Raise the base with every bundle that has little before it, or after every interval over 0.7 s | Ten producers in one queue took it for the base: it grew to 40 s |
| Open the window only after the base is measured again | On real processes the wait still reached 22 s |
| The mean interval between two receipts | It hides a pause after which several blocks are certified at once: 27.5 s in the model |
| A stall timeout that follows the receipt time | Not built: a lying node could lengthen its own timeout |

**Cost.** Ten overloading producers of one member keep up to 8 s of signed bundles queued in the model, where they kept 4.5 s; thirty keep 9 s, where they kept 14 s.

## Latency that rises without a pause

**Cause.** The window shrank to 16 KiB before it measured the base delay again, and then grew by half per round trip of 2.5 s, while the backlog grew.

**Fix.** If a bundle with a third of the outstanding bytes takes as long as the late one with the most, the queue was not the cause. Its delay becomes the base, and the limit returns.

**Test.** `SendWindowTest.producerKeepsItsRateWhenTheLatencyRisesWithoutAPause`. These are the model's longest waits, for 300 and 1,000 entries a second and a latency that rises by 0.1, 0.5 or 2 s a second.

| Final latency | Before | After |
|---|---|---|
| 1.5 s | 7.9 to 11.1 s | 2.8 to 4.5 s |
| 2.5 s | 15.3 to 35.1 s | 6.0 to 7.5 s |
| 3 s | 20.4 to 39.5 s | 7.1 to 8.7 s |

Restoring only the earlier rate left waits of 11.7 s. With a half in place of a third, the waits were the same, and three producers that share a queue lengthened it sooner.

**Cost.** After 160 s of overload in the model, 2, 3, 10 and 30 producers of one member keep 6.4, 5.0, 7.2 and 8.7 s of signed bundles queued, where they kept 4.4, 6.3, 8.1 and 7.5 s. One producer is unaffected.
