# A recovery waited for the member with the highest report

**Found by** an independent tester (a model), whose signers had restored older backups.

**Cause.** `recovery start` used the reports only if the node had no log at all.

**Fix.** It continues any log that ends before the recovery point from the report, and warns if it has none.

**Cost.** Such a node has a gap until a peer supplies those blocks.

**Test.** `DisasterRecoveryIT.recoveryFollowsAnUnsubmittedChangeWithoutTheHighestReporter`.
