# A newcomer was issued a client number that its predecessor had revoked

**Found by** an independent tester (a model), after `--member M=` under a new name.

**Cause.** The ledger keeps revocations by member number for good, and `member client` works offline.

**Fix, in part.** `member client` refuses a number that a node's data in the same directory shows as revoked, and otherwise says that one may be. Dropping the revocations with their member changes the state hash, and so needs a new ledger version.

**Test.** `MemberChangeTest.newcomerInheritsNoRevokedClientNumber` is an expected failure.
