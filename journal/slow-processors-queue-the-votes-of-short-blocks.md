# On slow processors, the votes of short blocks queue without a limit

- **Found by:** A trace of the waits of up to 44 s on an [overloaded host](late-timers-forfeit-pacing-credit.md), with `sweep --variant processor --members 16 --speed 0.03 --rate 1000 --no-recovery`.
- **Symptom:** At a tenth of the capacity, the delay rose from 0.7 to 1.6 s in three seconds. At 83% of it, the busiest member waited over 10 s.
- **Cause:** Most work is per block. The wait for a processor lengthens the interval only up to `25n / 9` ms, and the window limits bytes. The interval also follows the time that blocks queue,
  but with little payload in flight `BlockWindow` takes that queue for the base time. So the leader cut ten blocks a second, and the event loops fell further behind.
- **Fix:** While the median peer's processors are saturated, the interval is at least a quarter of the whole block time, unless a link limits the block size.
- **Test:** `SaturationSweepTest.slowProcessorsCarryALightLoadWithoutAGrowingDelay`.
- **Cost:** On such hosts an entry waits up to a quarter of a block time for its block.

| Members, speed; 1,000 entries a second offered | Saved a second before | After |
|---|---|---|
| 16, 0.03 | 792, with a p99 of over 10 s (one seed) | 1,008 to 1,028, with a p99 of 1.3 to 1.5 s (three seeds) |
| 45, 0.05, seeds 1 to 4 | 601; 434; 631; 147 with 7 elections | 811 with a handover; 871; 998; 49 with 11 elections |
| 16, 0.015, which is 1.7 times the capacity | None, with 7 elections | 2, with 6 elections |

## Open

- The runs with elections had [another cause](forwards-overload-a-slow-leader.md).
- The rest of those waits is an overload. In the CI run, 16 members saved 3,000 of 5,000 offered entries a second. Before this fix, ten processes on three cores saved 3,200 of 5,000 while the cores were 99% busy,
  no term ended, and a member waited 32 s. The check counts an entry's wait behind its own client's backlog, which then grows to the client's timeout of 30 s.
  That run also had 15 s without any receipt, which was not traced.
