# The gateway exited on a full disk

**Found by.** The project's own review (a model).

**Cause.** RocksDB takes no write after a failed one. The report of lasting problems also ended the process when its write failed.

**Fix.** A write waits while less than 256 MiB, or 1/16 of a small disk, is free. That counts as a disk stall, so appends get 503 and `/ready` names the cause. Reads go on. Receipts
and idempotency keys still never expire, since the documents promise that.

**Test.** `GatewayStoreIT.waitsForFreeSpaceOnAFullDisk`.

**Cost.** One `statvfs` for each write. If another program takes the reserve during a write or a compaction, the gateway still exits, without a loss.
