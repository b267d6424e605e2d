# Retries in an outage exhausted the gateway's heap

**Found by.** An independent tester (a model).

**How it showed.** Six shippers retried batches of 100,000 records while their shard had no quorum. 300 retries took the live heap from 84 to 1,000 MiB, and the gateway exited after 960.

**Cause.** All waiters of an entry shared one future, and a pending future keeps its dependent stages. A timeout failed only the last stage, so each retry's positions stayed
attached until the shard returned. `MissingReceipts` kept its callers in the same way while a fetch was blocked.

**Fix.** Each wait has its own future, which its queue forgets once it fails. `PendingWaits` fails all futures of a caller together with that caller's result, and `Appender` passes its timeout on.

**Test.** The last case of `AppenderIT` cancels a wait during an outage, and expects its positions to be collected. My first version watched the parsed records, and passed without the fix, since those
never leaked. With the tester's retries, which also cover `Appender`, the live heap now stays at 71 MiB.

**Cost.** A few more small objects for each request.
