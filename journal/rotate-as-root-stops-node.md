# A key that root rotated stopped the node

**Found by** an independent tester (a model). The node exited at its next start.

**Cause.** The new key file was private to root.

**Fix.** It gets the owner, group and mode of the earlier signing keys.

**Test.** `MemberCommandsTest.rotatedKeyHasTheOwnerOfTheEarlierOne`.
