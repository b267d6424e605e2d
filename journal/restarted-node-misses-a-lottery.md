# A restarted node missed one lottery

- **Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it in the simulator.
- **Symptom:** A node that restarted within a failing term voted in the next one for the ring's candidate, and all others for the lottery's winner. A bare quorum loses that term.
- **Cause:** `CandidateLottery` learned the epoch and the term only at a term change. A restart continues in the stored term without one, so the node dropped all tickets.
- **Fix:** The lottery starts from the stored epoch and term.
- **Test:** `LotteryScenarioTest.restartedNodeTakesPartInTheLotteryOfItsStoredTerm`, which failed before.
- **Cost:** None.
