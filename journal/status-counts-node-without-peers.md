# `tolerated_failures` counted a node without peers

**Found by** an independent tester (a model). A node that had missed an upgrade counted as spare.

**Cause.** Every node that had once recovered counted.

**Fix.** In an available shard only available nodes count.

**Test.** `StatusQueryTest.unavailableNodeIsNotSpare`.
