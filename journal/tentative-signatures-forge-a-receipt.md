# 17 of 45 keys can complete a false receipt (open)

**Found by** a review (a model); see [review-of-fast-paths.md](review-of-fast-paths.md).

**Cause.** A node signs a checkpoint with its commit vote, so a block that a later term replaces keeps up to 14 honest signatures.

**Tried.** `TentativeCheckpointVote` was removed, with its code in `CheckpointVoter` and `CheckpointTally`, and `Deadline.CHECKPOINT` got one more hop. The same build had
two more changes that are not merged: a node with suspended timers joins `f + 1` suspicions, and the slow leader of a bare quorum hands over. It failed about 25
existing test cases, in `TimeoutFunctionTest`, `TimeoutsTest`, `FalseMeasurementScenarioTest`, `SlowQuorumScenarioTest`, `SplitScenarioTest`, `RegressionTest` and others.
They were not traced, so it is not known which change broke which. This does not show that the fix is wrong.

**Test.** `TentativeCheckpointScenarioTest.uncommittedBlockHasNoHonestCheckpointSignature`, an expected failure.
