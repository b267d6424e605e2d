# A restored backup revived a withdrawn consent to an upgrade

**Problem.** An independent tester (a model) consented to a ledger version, backed up the data directory, withdrew the consent, and later restored the backup by the runbook.
The version then activated, and that member could no longer roll back.

**Cause.** `data restored` deleted the order to restart a shard, but not the file `upgrade-consent`.

**Fix.** `DataLayout.listOperatorOrders` names both, and they are deleted by `data restored` and whenever a node finds its directory outdated.
The cost is that an operator who restores a directory during an upgrade consents again, as after a lost disk.

**Tests.** `CopyMarkerTest.restoreEndsTheConsentToAnUpgrade` and `DataGenerationTest`.
