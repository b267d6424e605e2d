# A header without a parent excused a throttling leader

- **Found by:** An independent tester (a model), from the source.
- **Symptom:** In the simulator, with a block every 50 ms, a throttling leader that had sent one header 120 blocks ahead stayed for 7.6 and 8.0 s, until the chain reached that height.
- **Cause:** `ThrottleDetector` and `InclusionTimers` took the age of the oldest proposed header for a sign of congestion, even if its parent did not exist.
- **Fix:** Only blocks up to one above the valid or certified chain count. The leader is out after 3.2 to 3.3 s in three seeds, and after 3.3 and 3.8 s without the header.
- **Test:** `LeaderJudgmentScenarioTest.headerWithAnUnknownParentDoesNotExcuseAThrottlingLeader`.
- **A wrong first test** had a block every 100 ms and a limit of 11.5 s. Since the third round of votes, such a throttler [stays without any header](second-throttling-leader-stays.md), so it showed nothing about headers.
