# A replacement member's first gateway logged a false `store_lost`

**Found by.** An independent tester (a model).

**How it showed.** The newcomer issued client 0, as its predecessor had, and its new gateway appended a gap entry.

**Cause.** A newcomer continues its predecessor's producer sequences, and any used producer counted as a lost store.

**Fix.** The gateway reads the producer's last entry, and ignores one that a member of another name wrote. So does the lookup of each source.

**Test.** `GatewayEpochIT.aNewcomerReportsNoLossForItsPredecessorsEntries`.

**Cost.** If the log is [pruned beyond the join](first-gateway-on-pruned-log-reports-store-loss.md), the gap entry is still appended.
