# Deleting a key as the manual said stopped the shard

**Found by** an independent tester (a model), with one proposal that added a member and rotated a key.

**Cause.** The manual and `check` took the newest epoch in `configurations.json` for active, although `submit` writes a pending one there.

**Fix.** `check` requires the keys from the epoch that the data directory has activated through the newest, `submit` says to keep them, and the manual gives the real condition.

**Cost.** `check` also fails on a node that was down during a rotation and lacks the old key, although that node would catch up.

**Test.** `MemberCommandsTest.checkNeedsTheOldSigningKeyUntilTheNodeHasActivatedTheRotation`.
