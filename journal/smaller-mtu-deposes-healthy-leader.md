# A smaller MTU deposed a healthy leader

**Found by** an independent tester (a model). The MTU fell from 1500 to 1420 or 1300 under load. Receipts stopped for 2 to 6 s, and the leader was
deposed in most runs.

**Cause.** `MtuSearch` kept the old datagram length for the 1.5 s of its check, which exceeds the followers' progress timeout. Votes still passed,
so the path stayed open and lost every chunk.

**Fix.** A check sends at the longest length that its probes have confirmed so far, and returns to the old length if a later probe of it passes. A
false alarm therefore costs one tick of shorter datagrams, and only if both copies of the long probe are lost.

**Test.** `MtuSearchTest.usesAShorterLengthFromTheFirstProbesUntilTheLongerOnePasses`. The tester's case, with the fix of
[loss bursts](loss-bursts-depose-healthy-leader.md) too: in one run of three decreases no term ended, and receipts paused for 0.3, 0.3 and 0.6 s.

**Left.** A check begins at most every 8 s, so a second decrease within that time waits for the circuit breaker.
