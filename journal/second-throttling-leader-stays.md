# The second of two throttling leaders stays (open)

- **Found by:** Earlier simulator runs ([coded-escalations.md](coded-escalations.md)).
- **Symptom:** With 16 members on 300 Mbit/s, the first throttler is out after 3.2 s. The second still leads 12 s later, at 1,750 to 2,050 of 6,400 offered entries a second.
  With a block interval of 100 ms, even the first still led after 14 s, in one seed.
- **Cause:** `ThrottleDetector` needs a fall in throughput without congestion. The successor begins under the streams that its predecessor caused, and those look like congestion.
- **Tried:** The verdict passes to the successor, which gets 3 s to restore the throughput. The second throttler was then out after 3.2 s, but the honest leader after the throttlers lost its term in 2 of 4 seeds.
  Each such deposal passes the verdict on again, so a real fall in capacity would cause repeated elections (F1). It was not merged.
- **No fix for half shares:** Followers cannot measure the leader's capacity, and an honest leader's backlog has no bound. So a leader of a loaded shard is excused for any member that gets half of an equal share.
- **Test:** `LeaderJudgmentScenarioTest.secondThrottlingLeaderInARowIsReplaced`, an expected failure.
