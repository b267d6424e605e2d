# One slow honest disk keeps lying leaders (open)

- **Found by:** An independent tester (a model).
- **Symptom:** With syncs of 300 ms to 1 s at one follower of four members, a starving leader stayed for 19 to 33 s on real processes.
  In the simulator, with 500 ms, it still led after 60 s.
- **Cause:** From the source, not traced: deposal needs every honest node's suspicion. `HealthClock` stops a node's timers
  while its oldest write is over 250 ms old, and the leader's blocks keep such a write open.
- **Fix:** None is merged; see [leadership-drafts.md](leadership-drafts.md). The tester suggests bounding the time for which a disk stops the clock, or letting a node join `f + 1` suspicions.
- **Test:** `LyingLeaderScenarioTest.slowFollowerDiskDoesNotKeepAStarvingLeader`, an expected failure.
- **Related:** With 45 members and one disk that is 30 ms slower, 14 stalling leaders in a row take 10.5 simulated seconds.
  `fourteenStallingLeadersAreDeposedWithin10SecondsWithOneSlowDisk` is an expected failure too.
