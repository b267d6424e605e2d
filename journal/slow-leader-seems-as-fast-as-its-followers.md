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

## The spacing on saturated links and processors

There the load of leading might cause the delay, and every successor would hand over too (F1). So the spacing applied, for up to 16 minutes.
A node's own past can rule that out (`ImpairmentHistory`): it was already slow or narrow for 10 s as a follower, or it has led unimpaired for 10 s at four fifths of the present throughput.
Such a leader hands over after 10 s of slowness, whatever came before. Under an overload no successor has either proof, so the overload still costs at most one handover.

Tests: `HandoverPolicyTest.slowLeaderOnSaturatedProcessorsHandsOverDespiteARecentHandover`, `ImpairmentHistoryTest`.

## A leader that `f + 1` members cannot reach

With 15 to 18 of 45 members cut off it stayed, because 14 silent liars and a few broken links look the same. But it hears less than a quorum either way, and refuses its own clients.
It now hands over after 10 s, and always keeps the spacing. The cost: `f` liars that are silent only toward the leader, together with one dead node or link, can cause one handover per spacing. Alone they cannot.

Tests: `HandoverScenarioTest`, `HandoverPolicyTest.leaderWhoseBlocksCommitHandsOverIfMostPeersCannotReachIt`.

## What no rule can fix

- With four members, a slow leader and one liar that is as slow look exactly like two distant sites of two members, in which no handover helps.
- A leader whose slowness begins with its term or with a higher load keeps the spacing, without which each successor would hand over too (F1).
- With five members at two sites, an independent tester (a model) saw a leader at the smaller site hand over once. It sees what a slow leader sees if one liar claims to be near it and far from the rest.
  Requiring a delay on every path would let that liar keep any slow leader. The handover gives no strike, and a leader at the larger site stays.
