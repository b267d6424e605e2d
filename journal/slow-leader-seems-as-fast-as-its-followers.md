# A slow leader stays if its quorum needs it, or after earlier handovers

- **Found by:** An independent tester (a model), for the bare quorum; a review of the documented limits, for the rest.
- **Symptom:** With one of four members down, a leader whose link was 400 ms late still led after 40 s. So did one beside `f` followers that were, or claimed to be, as slow.
  After other members' `DEGRADED` handovers, it stayed for up to 16 minutes.
- **Cause:** A leader compares its hop with those that its peers report. They reported their quorum's, which was the leader's own whenever the quorum needed it.
  The comparison also needed a majority of all members. The spacing between handovers applied to every cause but the disk.
- **Fix:** A peer reports its quorum's hop without the slowest member, but at least its median peer's. A majority of the active members suffices.
  A constant delay that lasts 10 s on a link that is not full ignores the spacing, because leading does not cause it.
  On real processes the tester's leader now hands over after 14.7 s.
- **Rejected:** A hop without the heartbeat's recipient (6ae30d37). Beyond a bare quorum, each of four members in two distant sites would find itself slower than most.
- **Too early at first:** A slow node that had just been elected handed over at once. With hops of 400 ms that added 3 s to the failover, and three cases of `SlowQuorumScenarioTest` failed.
  Unless a whole quorum of peers is faster, the slowness must now last 10 s. So liars that claim a long hop delay a handover by that much.
- **A side effect:** With the lower reports, a leader whose queue of 1 s drained after all links had narrowed handed over (sweep seed 59). Its queue no longer counts while `f + 1` peers are saturated.
- **Tests:** `FailoverScenarioTest.leaderOfABareQuorumWithASlowLinkHandsOver` and `leaderWithASlowLinkHandsOverAlthoughTheFaultLimitOfFollowersIsAsSlow`,
  `HandoverPolicyTest.recentHandoverExcusesAConstantDelayForOnlyTenSeconds`, `SaturationSweepTest.leaderKeepsItsTermWhileItsDeepQueueDrainsAfterAllLinksNarrow`.

## What no rule can fix

- With four members, a slow leader and one liar that is as slow look exactly like two distant sites of two members, in which no handover helps.
- A leader that 15 to 18 of 45 members cannot reach sees what 14 silent liars and a few lossy links would show it. A handover for that would let the liars end every honest term.
- A leader that is slow from load keeps the spacing, without which each successor would hand over too (F1).
