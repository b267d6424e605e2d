# A lost gateway store left no gap entry under a new credential

**Found by.** An independent tester (a model).

**How it showed.** A gateway that was rebuilt with a new client number lost its spool and saved its files again, with no `store_lost`.

**Cause.** Only the sequence number of the gateway's current producer revealed a loss.

**Fix.** `ContinuityCheck` looks up each file source and syslog sender once per data directory. If the first entry of another spool producer of this member has no receipt in this store, it appends `store_lost` for that source. It does so too if the entries are pruned and older than the store. A gap entry at every first start was rejected, because it is false for a new installation.

Two related mistakes are fixed too. A restored store that continues as another producer now compares the stored producer's sequence with the log. The need for a gap entry is stored before the new numbering, so a crash between them no longer drops it.

**Test.** `GatewayStoreIT.reportsALostStoreWhoseReplacementIsAnotherProducer` and `reportsARestoredStoreThatContinuesAsAnotherProducer`.

**Cost.** A source name or sender that two gateways of one member share gets one such gap entry without a loss. The lookup trusts the index of the member's own node. A gateway that serves only HTTP has no source to look up; every entry that it confirmed is in the log.
