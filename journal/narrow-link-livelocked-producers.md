# Producers on a narrow link resent the same bundle for ever

**Found by** an independent tester (a model). 40 producers that shared 10 Mbit/s, each with one entry of 256 KiB, got at most one receipt in 75 s.

**Cause.** A producer left its node after at most 4 s, and the close discarded the partial upload. The status requests behind the bundle would have closed the connection after 8 s, as a page's download did.

**Fix.** `TimeoutExtension` adds time to such a timeout, and doubles it at each expiry until a transfer completes. Three conditions keep liars and outages from lengthening a failover:

- It starts only after more members have been too slow than can be faulty.
- A stall counts only if the status request behind the bundles is unanswered too. In an outage or a leader change nodes answer it.
- It is at most a millisecond per outstanding byte, so a short bundle gets none.

The first version relied on the hedger's status requests. Those stop once a resent bundle has waited long, so away from home no stall counted; the test failed in one of two runs. A large window now polls every node.

Restarting the timeout at each byte was rejected, since a liar could read slowly for ever.

**Cost.** With 45 members a narrow link wastes 15 attempts before the first extension. Once it is extended, a faulty node can hold a large bundle for that long.

**Tests.** `OverloadTest.aBundleThatUploadsForLongerThanEveryTimeoutIsSaved` and `TimeoutExtensionTest`.
