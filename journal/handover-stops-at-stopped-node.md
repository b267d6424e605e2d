# `handover` stopped at a stopped node

**Found by** an independent tester (a model). The member kept leading the later shards.

**Cause.** The first exception ended the loop.

**Fix.** It tries every shard and names those that failed. So do `configuration fetch` and `submit`.

**Test.** `ConfigurationIT.handoverContinuesAfterAShardWhoseNodeIsDown`.
