# A header without a parent excused a throttling leader

- **Found by:** An independent tester (a model), from the source.
- **Symptom:** In the simulator, with a block every 100 ms, a throttling leader that had sent one header 120 blocks ahead stayed for 12.7 s, until the chain reached that height.
- **Cause:** `ThrottleDetector` and `InclusionTimers` took the age of the oldest proposed header for a sign of congestion, even if its parent did not exist.
- **Fix:** Only blocks up to one above the valid or certified chain count. The leader is out after 9.1 s, and after 8.7 s without the header.
- **Test:** `LeaderJudgmentScenarioTest.headerWithAnUnknownParentDoesNotExcuseAThrottlingLeader`.
