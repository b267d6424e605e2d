# A paused reader threw a plain `IOException`

- **Found by:** an independent tester (a model).
- **Symptom:** After a pause of twice its timeout, a read failed with `IOException` instead of `UnavailableException`. By its code, a gateway that was recovering an earlier producer's receipts would then save those entries again.
- **Cause:** A query has its own timer on the event loop, and its caller a longer one, which threw the general type. The gateway took every unknown type as permanent.
- **Fix:** `Futures.await` reports every timeout as `UnavailableException`. The gateway gives up only on `PrunedException`, and retries after any other failure.
- **Test:** `FuturesTest`, and `ShardQueueTest` for the gateway's choice between a retry and giving up. The duplicate entries were not reproduced.
- **Cost:** None.
