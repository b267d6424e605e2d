# A busy host took a longer route for a queue

- **Found by:** A developer (a model), in the history of `slow-bare-quorum` with 45 processes.
- **Symptom:** The quorum that needs a node 400 ms away saved 60 to 150 of 1,000 entries a second, and members waited 13 to 16 s. The simulator showed the same once its nodes paused at random, as if they waited for a processor.
- **Causes:** A [longer route](route-changes.md) was recognized only if three given heartbeats all had under 25 ms of jitter. One path that missed its only chance lowered a node's pacing rate, and a bare quorum has the rate of its slowest node.
  And the longer route made blocks late, so the jitter of any single path counted as the quorum's queue.
- **Fix:** `DelayStepDetector` looks at the last eight samples, with a tolerance that grows with the wait for a processor. A queue counts only beyond half of the quorum's added route delay, and the worst path's only beyond the median path's added delay.
- **Tests:** `DelayStepDetectorTest`, `SlowQuorumScenarioTest.quorumThatNeedsADelayedLinkCarriesTheLoadWhileNodesWaitForProcessors`.
- **Cost:** After a route has become longer, a real queue may grow by half of that step before the rate falls. A busy host takes a sudden level queue for a route more easily.

Simulator, 16 members, each pausing every 400 ms for an exponential time with a mean of 70 ms. Each row adds to the one before.

| Version | Seeds whose throughput collapsed |
|---|---|
| A wider tolerance on the same three heartbeats. It sufficed for uniform pauses, but not for 45 processes | 4 of 6 |
| Several samples after the step | 4 of 12 |
| Half of the route delay is tolerated | 3 of 12 |
| Several samples before the step | 1 of 12 |
| The median path's route delay covers a path that missed it | 0 of 12 |

With all five changes, among other fixes, 45 processes passed the schedule in [three runs of three](cost-of-fixes.md#faults) on a machine that ran nothing else. The last four rows have not run there one by one.
