# A replacement beside a lost disk stopped a shard permanently

**Found by** an independent tester (a model). One of four members was replaced while another's disk was lost.

**Cause.** The newcomer is a second empty disk.

**Fix.** `submit` waits until a quorum of the remaining members votes in every shard, and otherwise exits with 3 and submits nothing. A node that is merely down counts as lost, since no client can tell.

**Test.** `ConfigurationIT.replacementWaitsForIntactDisksAndARestartDoesNotStrandIt`.
