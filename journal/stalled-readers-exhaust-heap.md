# Stalled readers exhausted a node's heap

**Found by** an independent tester (a model). 2,750 connections each asked for a page with an entry of 256 KiB, and stopped reading.

**Cause.** Beyond the readers' budget pages shrank, but always held one entry.

**Fix.** The budget of [unread-receipts-exhaust-the-heap.md](unread-receipts-exhaust-the-heap.md).

**Test.** `SessionLimitsTest.memberWithTheMostUnsentResponsesLosesConnections`.

## The node survived, but took 2.6 GiB

**Found by** a developer (a model), who ran the tester's script again on a busy machine. Peak RSS was 1,955 and 2,673 MiB in two runs, against the documented 1.1 GiB.

**Cause.** The live heap stayed bounded, but each queued page was promoted before its connection was closed. G1 grew the heap because its pauses were slow, and started no marking from 608 MiB until 2.5 GiB.

**Fix.** `HeapGrowthLimiter` requests a concurrent collection when the heap's usage is over 384 MiB and has grown by 160 MiB. The script then measured 868 and 1,143 MiB in two runs. The second still misses its limit of 1,126 MiB: usage is sampled once a second, and the collector needs several pauses to free the garbage.
A fixed marking threshold was rejected untried: it would also apply at ordinary load.

**Test.** `HeapGrowthLimiterTest` covers the rule. Only the tester's script measures RSS.

**Cost.** One marking cycle per 160 MiB of growth of a large heap. Its effect on throughput under overload was not measured.
