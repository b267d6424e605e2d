# Members that had not signed a recovery took appends, or left the restart without a quorum

**Found by** an independent tester (a model), with a change of the members pending. In one case a member that had just started its node issued receipts that every verifier then called proof of a loss. In the other the newcomer was one of the signers, and no leader was ever elected.

**Cause.** Only nodes with an order knew of the restart. The others forwarded bundles, which the signers proposed and prepared, and stayed in the old term, although a quorum of the newest epoch need not be one of the active epoch.

**Fix.** Signers send the recovery to their peers at once. A node that knows it follows more than `f` peers into the restart term, once it is locked on the point. In that term no node takes, proposes or prepares entries until the recovery's epoch begins.

**Cost.** None. A quorum of the active epoch must still have intact disks or an order, which `propose` now says.

**Test.** `DisasterScenarioTest.membersWithoutAnOrderJoinTheRestartAndSaveNothingDuringIt`.
