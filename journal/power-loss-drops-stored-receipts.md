# A power loss dropped receipts that the gateway had confirmed

**Found by.** An independent tester (a model).

**How it showed.** After 200 appends without `Idempotency-Key` and a power loss of its disk, the gateway had none of their receipts.

**Cause.** `ReceiptStore` completed its results after the write, without a sync. An unspooled entry leaves nothing from which a restart could fetch its receipt again.

**Fix.** `ReceiptStore` syncs each group of receipts before it completes them.

**Test.** `GatewayStoreIT.syncsTheReceiptOfAnUnspooledEntryBeforeItResponds`.

**Cost.** Every append waits for one more sync of the store. The added latency was not measured.
