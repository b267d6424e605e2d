# The near-quorum alert missed a hung disk

**Found by** an independent tester (a model). A follower on a frozen file system could not vote, and no other member's alert fired.

**Cause.** The alert counted peers that send heartbeats.

**Fix.** It uses the gauge `voting_peers`, which counts the peers whose votes keep up.

**Test.** `ConfigurationIT.restartedNodeOfAStoppedShardIsNotReady` checks the gauge beside a node that lacks its key, and `alerts-test.yml` the rule.
