# A compaction filled the gateway's disk

**Found by.** An independent tester (a model).

**How it showed.** An outage's backlog filled a disk of 1.2 GB down to the reserve of 256 MiB. The gateway then exited with `No space left on device` while it delivered that backlog.

**Cause.** Only foreground writes checked the free space. A compaction deletes its inputs last, and RocksDB's default lets one read 1.6 GB. A universal compaction of the request table can rewrite all of it.

**Fix.** The spool has files of 16 MiB and compactions of 64 MiB, which fit in the reserve. `CompactionGuard` disables a table's automatic compactions while under 1.5 times the largest possible one is free.
New entries also wait for the room that the spool's next compaction needs, since only that frees the space of delivered entries.

| Rejected, without building it | Why |
|---|---|
| The limit of `SstFileManager` | Skipped compactions end in a write stop, and it also refuses the manual ones that free an emptied spool |
| Blob files for the spool | The entries of one stalled shard would pin the files of all shards |

**Test.** `DatabaseCompactionIT` makes a compaction due that exceeds the free space, and fails without the fix. The tester's backlog of 850 MB is now delivered with no exit.

**Cost.** Without room for 1.5 times the request table, its sorted runs accumulate, and lookups of idempotency keys slow down. The compactions that expire receipts are not guarded: they drop most of what they read.
