# The second ceremony and the renewal of certificates failed as documented

**Found by** an independent tester (a model), who followed the manual with separate directories.

**Cause.** `collect` took the next epoch from a `configurations.json` that only the proposer had updated, and so returned the files of the finished ceremony. The renewal named a `client.pem` that no guide creates, and left out the gateway's.

**Fix.** `collect` first saves the epochs that the nodes know, and `show` names `configuration fetch` for an outdated file. The runbook names the right files, and the operator's guide says which machine holds which.

**Cost.** One status query.

**Test.** `MemberChangeIT.ceremonyPassesItsFilesThroughTheNodes`.
