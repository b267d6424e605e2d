# A ledger version activated after a withdrawal

**Found by** an independent tester (a model): the last member consented seconds after another had withdrawn.

**Cause.** A withdrawal sent nothing, and peers counted the last offer for two more scoring windows.

**Fix.** A node that withdraws offers the active version at its next tick, which cancels its earlier offers.

**Cost.** None. The previous release ignores that offer, and so still waits two windows.

**Test.** `LedgerVersionTest.withdrawnOfferNoLongerCounts`.
