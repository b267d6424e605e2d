# The upgrade ended valid credentials

**Found by** an independent tester (a model), in the fix of [ended-credential-still-reads.md](ended-credential-still-reads.md). A member that had rotated its admin key on
95175ef4 lost all its newer credentials, and so its gateway.

**Cause.** A certificate without an admin key counted as one of the member's first key.

**Fix.** Such a certificate may always append, since the producer's certificate decides that. It reads in each shard where its client has appended under the current key.
An old certificate would read again if its number were reissued, so `member client` no longer frees numbers in a directory of an earlier release. A number that was already
reissued must be revoked. Comparing the certificate's date with the rotation was rejected: the ledger does not keep the time of an epoch.

**Test.** `ConfigurationIT.movesANodeRevokesAClientAndAdmitsAnAuditor`, `MemberCommandsTest.rotationFreesNoNumberOfAnEarlierReleasesDirectory`.
