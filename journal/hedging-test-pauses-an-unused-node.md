# `HedgingIT` could pause a node that a producer was not using

**Found by** the CI, at a load average of 90. It failed again on two cores.

**Cause.** The test expects a hedge from both of the gateway's producers, and assumed that they use their home node 3 s after the previous step. On starved processors,
the gateway's debug log showed a return after 3.6 and 4.1 s, and hedges during those 3 s. A producer that is away has nothing to hedge.

**Fix.** Each round also waits until that log shows both producers at home. The limits, the load and the assertions are unchanged.

The library's producer was at first still given only the 3 s. It runs in the test's process, whose log the test cannot read, so the client now records the node that
its producers moved to last, and each round waits for that too.
