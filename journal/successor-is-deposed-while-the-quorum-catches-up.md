# New leaders were deposed while the quorum caught up

- **Found by:** A run on 45 machines, in which liars stopped voting beside five narrow links and seven terms ended; a design review (a model) named the cause.
- **Symptom:** In the simulator, with 10 members and a handover at the moment when the liars stop voting, 3 to 6 terms passed before the next checkpoint, which took 3.5 to 5.0 s.
- **Cause:** `StragglerDetector` stopped the timers only in a term that had a checkpoint. Each successor therefore timed out, with less slack than the one before.
- **Fix:** It also stops them for an elected leader's first blocks, within the same 5 s. The first successor now stays, and takes 3.2 to 3.9 s.
  Strict timeouts are exempt, because each of 14 stalling leaders could fake the wait.
- **Test:** `FalseMeasurementScenarioTest.successorKeepsItsTermWhileTheQuorumWaitsForNarrowNodes`.
- **What remains:** The pause lasts until the narrow nodes have fetched what the liars let the shard outrun, and terms end again after 5 s.
  Before this change, 45 simulated members with five links at 40 Mbit/s paused for 5.2 to 9.7 s in six runs. The run on 45 machines was not repeated.
