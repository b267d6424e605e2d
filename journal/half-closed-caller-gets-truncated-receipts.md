# A caller that half-closed got a truncated response

**Found by.** An independent tester (a model).

**How it showed.** After `shutdown(SHUT_WR)`, a batch of 10,000 records got 200 and only some of its receipts.

**Cause.** Netty 4.2.21's epoll transport removes a half-closed socket from its epoll set. The first write that has to wait then fails.

**Fix.** The HTTP listener uses the NIO transport.

**Test.** `GatewayConnectionsIT.sendsAHalfClosedCallerMoreThanTheSocketBuffersHold`.

**Cost.** The effect on throughput was not measured.
