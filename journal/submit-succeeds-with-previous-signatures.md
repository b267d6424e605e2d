# `submit` reported an earlier change as success

**Found by** an independent tester (a model). With the previous change's files and one new signature, it exited with 0.

**Cause.** A quorum for an active epoch won over a later epoch without one.

**Fix.** It fails if a validly signed file names a later epoch, also when the local chain is outdated.

**Test.** `RivalProposalsTest.submitFailsIfOnlyAnEarlierChangeHasAQuorum`.
