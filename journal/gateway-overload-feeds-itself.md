# The gateway's overload with idempotency keys could grow without a bound

**Found by.** The project's own load runs (a model).

**How it showed.** In load runs, requests in flight filled the heap. No run ended the gateway.

**Cause.** The request budget bounded the queue of unwritten submissions only because a request waited for the disk without a timeout. With [that timeout](stalled-disk-hangs-requests.md), nothing would have.

**Fix.** The spool answers 429 while 128 MiB wait for its disk.

In one run, 4,000 connections each kept 16 keyed requests of 1 KB in flight for 60 s. The gateway, four nodes and the load shared four cores. It answered 557,190 with 201, 115,690 with 429 and none otherwise, and stayed healthy. The slowest group of 16 took 19.6 s, and the peak resident size was 3.7 GB.

Receipts and keys still never expire, as promised. A [full disk](gateway-exits-on-full-disk.md) makes the gateway wait.

**Test.** `AppenderIT.timesOutAndBoundsItsQueueWhileASyncIsBlocked`.

**Cost.** In one such run, commit 95175ef4 answered 781,264 requests with 201, so throughput in overload is 29% lower. That covers all of the gateway's later fixes, among them the added syncs.
