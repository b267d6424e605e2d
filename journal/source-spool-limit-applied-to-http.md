# A small `spool_bytes` made the gateway refuse valid batches

**Found by** an independent tester (a model). With 8 MiB, a batch of 14 MB got 413, which tells a shipper to discard it.

**Cause.** The HTTP spool had the smaller of its documented 256 MiB and `spool_bytes`.

**Fix.** It always has 256 MiB. A gateway with a small `spool_bytes` may use that much more disk.

**Tests.** `GatewayRecordsIT.savesABatchThatExceedsTheSpoolOfTheSources`. Its predecessor expected the 413, which `AppenderIT.refusesForGoodABatchThatExceedsTheSpool` now checks on a small spool.
