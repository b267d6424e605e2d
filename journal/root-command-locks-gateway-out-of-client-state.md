# A command of root locked the gateway out of its client's state

**Found by** an independent tester (a model). After root had used `operator.toml`, the gateway did not start.

**Cause.** `client-state/` belonged to the first account that used it.

**Fix.** State directories, stream locks and public files that root creates get the owner of their parent. Private keys do not, since that would hand an admin key to the service's account.

**Test.** `StateOwnerTest`.

**Later.** Another tester (a model) found that `append --receipts -` still created the state directory as root. It and the resume files in it now get the parent's owner too, so that owner can continue root's append
(`PipeStateTest.resumeFilesThatRootCreatesBelongToTheOwnerOfTheDirectory`).
