# A replacement beside a lost disk stopped a shard permanently

**Found by** an independent tester (a model). One of four members was replaced while another's disk was lost.

**Cause.** The newcomer is a second empty disk.

**Fix.** `submit` waits until a quorum of the remaining members votes in every shard, and otherwise exits with 3 and submits nothing. A node that is merely down counts as lost, since no client can tell.

**Test.** `ConfigurationIT.replacementWaitsForIntactDisksAndARestartDoesNotStrandIt`.

## Open: a disk that is lost after the check

An independent tester (a model) noted the remaining window. It runs from the check until the newcomer has recovered, so repeating the check at the activation does not close it.

**Attempt.** In the simulator, a developer (a model) gave the newcomer a disk that counts as intact, as `--new-cluster` does at genesis. The shard then continues (`anInitializedNewcomerKeepsTheShardRunning`).
But `member join` cannot tell a first start from one after a lost disk. A newcomer that had voted and joined again forked the log with one liar, while a third node was merely down; the present rule
keeps that run safe (`aNewcomerThatJoinsAgainAfterALostDiskForksTheLogOnlyIfItIsInitialized`). The attempt trades a stop for a fork, and was dropped.

**No rule of the nodes can fix it** while a newcomer first meets the shard after the activation. Let A and B be the intact members, C the other empty disk and N the newcomer.

| Run | What happened | Required |
|---|---|---|
| 1 | N has never started, C lost its disk, and nobody lies | A, B, C and N resume from the state of A and B |
| 2 | B, C and N committed a block that A missed. C and N then lost their disks, and B lies by presenting its state from before that block | They do not resume, since they would give that block's position to another |

A, C and N have the same disks and receive the same messages in both runs, so they act alike. The replaced member cannot help: it has no vote in the new epoch, and may be the reason for the replacement.
A fix needs a fact from before the activation, such as a newcomer that runs as a non-voting member until then. That is a new role in the configuration, the transport and the procedure, and was not built.

**Test.** `ReplacementScenarioTest.shardOfFourContinuesIfADiskIsLostDuringAReplacement`, an expected failure.
