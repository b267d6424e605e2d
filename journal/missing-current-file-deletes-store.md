# Without `CURRENT`, the second start deleted the gateway's store

**Found by.** An independent tester (a model).

**How it showed.** The first start failed and wrote a new `CURRENT`. The second succeeded without the spool and the idempotency keys, and appended no gap entry.

**Cause.** `Database` always let RocksDB create a missing database.

**Fix.** Only a directory without a write-ahead log, table file or sync count is new. Any other is first opened read-only, and must have every table.

**Test.** `DatabaseTest.refusesADirectoryWithAMissingFile`.

**Cost.** The gateway does not start until the file is restored or the directory is moved away.
