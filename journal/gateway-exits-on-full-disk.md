# The gateway exited on a full disk

**Found by.** The project's own review (a model).

**Cause.** RocksDB takes no write after a failed one. The report of lasting problems also ended the process when its write failed.

**Fix.** New entries wait while less than 256 MiB, or a third of a small disk, is free. That counts as a disk stall, so appends get 503 and `/ready` names the cause. Reads go on. Receipts
and idempotency keys still never expire, since the documents promise that.

At first every write waited. An independent tester (a model) showed that a backlog which had filled the disk then never drained. Receipts may now use most of the reserve, and an
emptied spool is compacted. So may cursors and gap entries, without which a restarted gateway would not listen.

**Test.** `GatewayStoreIT.waitsForFreeSpaceOnAFullDisk`, which also drains such a backlog. It takes the last 8 MiB only after the gateway has refused an entry, since a write that has passed its check would otherwise race with it.

**Cost.** One `statvfs` for each write. If another program takes the reserve during a write or a compaction, the gateway still exits, without a loss.
