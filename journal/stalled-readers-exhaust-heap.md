# Stalled readers exhausted a node's heap

**Found by** an independent tester (a model). 2,750 connections each asked for a page with an entry of 256 KiB, and stopped reading.

**Cause.** Beyond the readers' budget pages shrank, but always held one entry.

**Fix.** The budget of [unread-receipts-exhaust-the-heap.md](unread-receipts-exhaust-the-heap.md).

**Test.** `SessionLimitsTest.memberWithTheMostUnsentResponsesLosesConnections`.
