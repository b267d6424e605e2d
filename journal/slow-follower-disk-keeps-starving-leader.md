# One slow honest disk kept a starving leader

- **Found by:** An independent tester (a model).
- **Symptom:** With syncs of 300 ms to 1 s at one follower of four members, a starving leader stayed for 19 to 33 s on real processes.
  In the simulator, with 500 ms, it still led after 60 s.
- **Cause:** A deposal needs every honest node's suspicion. `HealthClock` stops a node's timers while its oldest write is over 250 ms old, which the
  leader's blocks can arrange, and the node's own disk also lengthens its hop.
- **Fix:** A node whose own work takes 250 ms, and twice as long as that of `f + 1` peers, or that lacks a certified block, joins `f + 1` suspicions once both have mostly held for 2 s.
  On real processes with 300 ms, the member then waited 4.9 s.
- **Options:** Joining `f + 1` unconditionally would let the faulty members and one lossy link depose any leader. The draft joined at once if the disk had been
  stalled for most of 2 s. That ignores disks whose writes are only briefly over 250 ms old, and on a busy host it would complete every short-lived group of suspicions.
- **Test:** `LyingLeaderScenarioTest.slowFollowerDiskDoesNotKeepAStarvingLeader`, with syncs of 100 ms to 3 s.
- **Cost:** The faulty members, one honest node with a cause and `q - f - 1` such slow nodes can depose a healthy leader.
