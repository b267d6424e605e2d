# A late survivor stayed on the branch that a recovery had lost

**Found by** an independent tester (a model). A node that missed a disaster recovery stayed `recovering`, served other entries at reused indexes, and led a node with an empty disk onto its branch. `archive`, `audit` and `read --archive` accepted that branch.

**Cause.** Only receipts were compared with recovery points. Everything else took a quorum's signatures as proof that a block is in the log, and the replica knew only genesis.

**Fix.** `ConfigurationChain.isRetained` is the one rule for headers. Heights cannot decide it, because the restart's own blocks follow the point in the old epoch. Their terms can, since a restart skips 2^20 of them. A second restart from the same point would have repeated the first one's terms, so the gap now adds up.
`BranchSelector` filters what peers offer, and reports a root that a checkpoint of the restart contradicts. The node then moves the branch to `lost-branches/` and continues as a lost disk. Peers send the recovery to a node whose hello predates it. History repair ends a run only at a retained checkpoint, `propose` ignores reports of a lost branch, and both verifiers of logs check the last block.

| Option | Outcome |
|---|---|
| Refuse every checkpoint beyond the point | Rejected on paper. It discards a survivor's entries that could be kept, and stops a running shard to which somebody submits a recovery |
| Leave the branch after a timeout | Rejected on paper. Slow nodes with kept blocks would become lost disks together |
| **Follow it only while a quorum waits to restart; leave it on proof, or in place of a snapshot** | Chosen |

My first version took such a checkpoint until the node had seen an election. In 3 of 200 simulated runs a survivor arrived between the ballots and the election, and split a bare quorum between two branches for good. Refusing it from the restart term on stopped 161 of 450, because nodes with different checkpoints agree on neither a candidate nor a suspicion. Now a node refuses it for 5 s in each term in which it can vote, votes only with a lock that covers it, and never follows it out of the epoch. 600 runs pass. None has a lying signer, and the random campaign draws no disasters.

`SegmentRebuilder.findJoiningCheckpoint` and `Expiry` still check signatures alone. Their checkpoints count only where they equal a header of the log, whose end is checked.

**Cost.** The survivor counts as a lost disk until it has caught up. So does a node with kept blocks that is so far behind that it needs a snapshot. `audit` has the new finding `BEYOND_RECOVERY_POINT`.

**Tests.** `RecoveryPointTest`, `LostBranchScenarioTest`, `DisasterRecoveryIT.lateSurvivorMovesItsBranchAsideAndARevocationStays`, `AuditTest.branchThatARecoveryHasLostFailsAndItsAnchorsAccuseNobody` and the Go verifier's `TestLogMustNotEndBeyondARecoveryPoint`.
