# The healthy successor of stalling leaders was deposed

- **Found by:** A developer (a model), while checking [strict timeouts](fourteen-stalling-leaders-miss-p8.md) against the earlier build.
- **Symptom:** In the simulator, with 45 members, 2% loss and syncs of up to 30 ms, four liars stalled and all 14 withheld their votes. The honest successor lost its term in 4 of 7 seeds.
- **Cause:** Failed terms had cut the slack to 120 ms, which does not cover two lost votes of a quorum that needs every honest node. The leader has no part in those rounds.
- **Fix:** Once `2f + 1` nodes hold a block that lacks its checkpoint, the progress timer has the full slack. The successor then stayed in 7 of 7 seeds, which include those four.
- **Test:** `LyingLeaderScenarioTest.successorOfStallingLeadersKeepsItsTermWhileTheyWithholdVotes`.
- **Cost:** A faulty leader keeps its term while such a block commits, unless an inclusion timer expires.
