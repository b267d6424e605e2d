# 17 of 45 keys can complete a false receipt (open)

**Found by** a review (a model); see [review-of-fast-paths.md](review-of-fast-paths.md).

**Cause.** A node signs a checkpoint with its commit vote, so a block that a later term replaces keeps up to 14 honest signatures.

**Tried.** Commit 7ed6795b removes `TentativeCheckpointVote` and gives `Deadline.CHECKPOINT` a sixth hop. It fails 20 of 699 test cases. Six only expect five hops. The others were not traced:

- Nine of `FalseMeasurementScenarioTest`: 4 to 9 terms end after liars outrun narrow nodes and stop voting. One guess is that `StragglerDetector.isQuorumCatchingUp` excuses a block
  with too few holders, but not one that lacks the stragglers' votes. Another is that `Peers.committedHeight` no longer gets the sender's root height.
- `SplitScenarioTest.fourteenLiarsThatSaveOnlyEscalatedBundlesAreAllDeposed` takes 10,040 ms, so the fix needs shorter timers to keep P8.
- Five of `SlowLeaderScenarioTest`, `SaturationSweepTest`, `RegressionTest` and `TimeoutScenarioTest`.

**Test.** `TentativeCheckpointScenarioTest.uncommittedBlockHasNoHonestCheckpointSignature`, an expected failure.
