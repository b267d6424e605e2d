# Headers that claimed large payloads kept a starving leader

- **Found by:** An independent tester (a model).
- **Symptom:** With syncs of 200 ms at one follower, six headers that each claimed 8.3 MB kept an entry waiting for 42 s.
- **Cause:** Timeouts grew with the sum of the proposed headers' payload lengths, which the leader chooses.
- **Fix:** The timers and the forwarder count at most the node's own block window (`Uplink.getInFlightBytes`). The entry waits 3.9 s on real processes.
- **Test:** `LyingLeaderScenarioTest.headersThatClaimLargePayloadsDoNotKeepAStarvingLeader`, which took 26.9 simulated seconds without the fix.
- **Cost:** An honest leader whose window is larger than a follower's gets less time from that follower.
- **Related:** [Such headers also excused a throttling leader](orphan-header-excuses-a-throttling-leader.md).
