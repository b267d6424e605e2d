# A store restored from before a change of `client` left no gap entry

**Found by.** An independent tester (a model).

**How it showed.** File records were saved twice without `store_lost`.

**Cause.** A new producer was accepted at any sequence number.

**Fix.** It must be unused, or end where this store stopped using it, which the store now records.

**Test.** `GatewayStoreIT.reportsARestoredCopyFromBeforeAChangeOfProducer`.

**A change of `stream` by exactly 1** was not checked, because one spool then continues the other's producer. Two independent testers (models) lost and repeated records that way. A queue now reads the end of its earlier
producer before it releases that, and the other compares its start with the stored state (`GatewayStoreIT.reportsARestoredStoreWhoseOtherSpoolTakesOverItsProducer`).

**Cost.** One query after a change.
