# `renew` dropped the group and mode

**Found by** an independent tester (a model). The node could not read its renewed certificate.

**Cause.** Only the owner was restored, after the rename.

**Fix.** `AtomicFiles` gives the temporary file the owner, group and mode of the file that it replaces.

**Test.** `MemberCommandsTest.renewKeepsThePermissions`.
