# Saturated processors excuse a throttling leader (open)

- **Found by:** An independent tester (a model), as a lead: such a leader of 4 members stayed for 8 s. The suspect was the [longer block interval](slow-processors-queue-the-votes-of-short-blocks.md) on saturated processors.
- **It is no regression.** In the simulator, with the lies `THROTTLE` and `DELAY_BLOCKS`, the term ended in the same second with and without that interval, in all 14 pairs of runs:

| Processor speed, entries a second | The term ends in second |
|---|---|
| 1; 1,500 and 4,000; round trips of 1 and 70 ms | 3, in eight runs |
| 0.1; 2,000 | 3, in three runs |
| 0.04; 2,000 | 4, 6, and not within 14 |

- **Cause:** Saturated processors excuse the backlog of a member that gets half of an equal share. Whether the tester's host was saturated is not known.
- **Why it stays:** Followers cannot measure the leader's capacity, and an honest leader's [own event loop](forwards-overload-a-slow-leader.md) can be the bottleneck. Without the excuse, an overload would depose each honest leader in turn.
- **Test:** `SaturationSweepTest.throttlingLeaderIsReplacedOnSaturatedProcessors`, an expected failure.
