# `member client` issued a used number again

**Found by** an independent tester (a model). It did so during a pending rotation, and for a number that 0.2.0 had issued.

**Cause.** Records were filed under the pending key, and 0.2.0 kept none.

**Fix.** Records are filed under the active key. What 0.2.0 wrote to other directories cannot be known offline, so the command says so in a directory that an earlier release created. The log refuses the second credential's key, so nothing is lost.

**Test.** `MemberCommandsTest.pendingAdminKeyFreesNoClientNumber` and `directoryWithoutCompleteRecordsSaysSo`.
