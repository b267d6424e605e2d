# A round trip above one second stopped a shard

**Found by** an independent tester (a model). One of four members was down, and another restarted behind a round trip of 1.1 s. It never
connected, and the shard took no append in 45 s. Clients had the same limit.

**Cause.** `Dial` abandoned every TCP connection attempt after 1 s, so that TCP's backoff would not delay a reconnection after a partition.

**Fix.** `Connector` still fails an attempt after 1 s, but keeps one such socket per address open. If it connects, the next attempt to that
address waits twice the measured round trip, up to 7 s. A timeout that expires returns to 1 s.

| Option | Verdict |
|---|---|
| A longer fixed timeout | Not built. It delays the reconnection after every partition |
| Overlapping sockets within one dial | Not built. A dial to a silent address would fail after seconds, and callers choose another address or node by that failure |
| Measure with the abandoned socket | Chosen. Every caller sees the same failures at the same times as before |

The first version passed its test and failed on real nodes: the second attempt was already running when the measurement ended, and its
timeout erased the result. The test now repeats attempts as `Link` does.

**Test.** `ConnectorTest`. In the tester's case, receipts resume after 12.1 s (one run). That is above P8's 10 s: the two connections open one
after the other, each in three round trips, and recovery and catching up follow.

**Cost.** One more socket per silent address. The first attempt over such a path still fails, so a command that dials only once, such as
`status`, reports that node as unreachable.
