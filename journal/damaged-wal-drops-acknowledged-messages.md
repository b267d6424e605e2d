# One flipped bit silently shortened the gateway's store

**Found by.** An independent tester (a model).

**How it showed.** After one bit of the write-ahead log (WAL) flipped, the gateway started without an error and without most of its spool, and deleted the WAL.

**Cause.** RocksDB's default recovery stops at the first bad record and reports success.

**Fix.** A stricter recovery mode is not enough: it accepts a truncated or deleted WAL, and can refuse the torn, unsynced tail that a power loss leaves. So each sync increments a counter in the database, and then stores it in the file `sync-count`. A start first replays the WAL read-only, and refuses if that ends below the stored count. Tables are flushed together, so that the counter cannot outlive the writes that it covers, and the manifest tracks closed WALs.

An operator accepts the loss by deleting `sync-count`. The gateway then keeps hard links to the old files, and appends `store_lost`. It does the same for a bad record in the WAL of an earlier release, which has no counter.

**Test.** `DatabaseTest`: a flipped, truncated and deleted WAL, a torn unsynced tail, and an accepted loss.

**Cost.** Each sync of the store is two disk syncs, and each start replays the WAL twice. A damaged store stops the gateway until an operator acts.
