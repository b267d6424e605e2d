# `/ready` was 200 after a restart in a stopped shard

**Found by** an independent tester (a model). It stayed so for 7 s.

**Cause.** The start, and each replayed block, counted as a checkpoint.

**Fix.** Only a checkpoint after the recovery counts. In an idle shard, which has two a second, a node is ready up to half a second later.

**Test.** `ConfigurationIT.restartedNodeOfAStoppedShardIsNotReady`.
