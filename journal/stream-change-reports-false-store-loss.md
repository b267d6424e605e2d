# A change of `stream` stalled shards and logged a false `store_lost`

**Found by.** An independent tester (a model).

**How it showed.** With entries spooled for two shards, one shard waited 40 s and the log got a gap entry.

**Cause.** Each shard opened its own client for the earlier producer. All but one failed to lock the stream, which counted as a lost credential.

**Fix.** `EarlierProducers` opens each earlier stream once for all shards.

**Test.** `GatewayStoreIT.deliversTheEntriesOfEveryShardAsTheEarlierProducer`.

**Cost.** The earlier client's idle threads stay until the next restart.
