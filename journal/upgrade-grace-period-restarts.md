# Restarts and configuration changes postponed a ledger upgrade

**Found by** two independent testers (models), from the source.

**Cause.** While a member is absent, the others sign an upgrade after a day. That day was counted in memory and per epoch, so daily restarts or changes postponed it for ever.

**Fix.** The vote state, now version 5, holds the window in which the day ends.

**Test.** `LedgerRecordScenarioTest.gracePeriodOutlastsRestartsAndEpochs`. It shortens the stored period, so it cannot run on the earlier code.

**Cost.** One more write of the vote state per upgrade.
