# A replacement beside a lost disk stopped a shard permanently

**Found by** an independent tester (a model). One of four members was replaced while another's disk was lost.

**Cause.** The newcomer is a second empty disk.

**Fix.** `submit` waits until a quorum of the remaining members votes in every shard, and otherwise exits with 3 and submits nothing. A node that is merely down counts as lost, since no client can tell.

**Test.** `ConfigurationIT.replacementWaitsForIntactDisksAndARestartDoesNotStrandIt`.

## Open: a disk that is lost after the check

An independent tester (a model) noted the remaining window. It runs from the check until the newcomer has recovered, so repeating the check at the activation does not close it.

With 4 members, two intact disks then remain, and the nodes cannot safely resume from those. Take a run in which the newcomer, the other node and a liar commit a block that the fourth node misses,
and then both disks are lost. Every disk and message is as in a run in which the newcomer never started, and resuming would fork the log. Only a statement of the operator that the newcomer has
never voted could tell the runs apart, as `--new-cluster` does at genesis. That would be a new option whose misuse forks the log, and it was not built. The two empty disks exceed the limit of `f` failures.

**Test.** `ReplacementScenarioTest`, an expected failure.
