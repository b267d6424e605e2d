# A restart during a replacement stopped a shard

**Found by** an independent tester (a model). Shard 0 activated a replacement while shard 1 was down. The restarted nodes of shard 1 rejected the old member, whose vote they needed.

**Cause.** TLS trusted the newest configuration in `configurations.json`, which all nodes of a member share.

**Fix.** A node with an intact disk authenticates and dials peers by the epoch that it has activated itself (`EpochTrust`). That alone would strand a node
whose peers have all moved or been replaced, so the hello carries the sender's active epoch, and a member of the newest epoch is accepted once it is ahead.
Accepting both occupants always was rejected: the newcomer would take the only connection of that number. A node with an empty disk keeps the newest epoch,
or members that left years ago could recover it. The protocol between nodes becomes version 3.

With this fix alone, shard 1 resumed and activated the replacement, and then stopped again, because the case keeps one node down and the newcomer is a second empty disk.
`submit` now refuses that: see [replacing-two-members-stops-shard.md](replacing-two-members-stops-shard.md).

**Test.** `PendingEpochTest`, `ConfigurationIT.replacementWaitsForIntactDisksAndARestartDoesNotStrandIt`.
