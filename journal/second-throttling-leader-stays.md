# The second of two throttling leaders stays

- **Found by:** Earlier simulator runs ([coded-escalations.md](coded-escalations.md)).
- **Symptom:** With 16 members on 300 Mbit/s, the first throttler is out after 3.2 s. The second still leads 12 s later, at 1,750 to 2,050 of 6,400 offered entries a second.
  With a block interval of 100 ms, even the first still led after 14 s, in one seed.
- **Cause:** `ThrottleDetector` needs a fall in throughput without congestion. The successor begins under the streams that its predecessor caused, and those look like congestion.
- **Tried:** The verdict passes to the successor, which gets 3 s to restore the throughput. The second throttler was then out after 3.2 s, but the honest leader after the throttlers lost its term in 2 of 4 seeds.
  Each such deposal passes the verdict on again, so a real fall in capacity would cause repeated elections (F1). It was not merged.
- **Fix:** A trace showed the second throttler logging a twelfth of the earlier rate for 3 s while no link, disk or processor was saturated; only the memory of the streams excused it.
  The verdict now passes to the successor, but only time in which nothing is saturated counts, and only under half of the earlier throughput. After 2 s of it, nodes with a late backlog suspect.
  A real fall in capacity keeps something saturated. In six seeds every throttler was out within about 3 s (four seeds had two in a row), and the honest successor stayed for the remaining 14 s or more.
- **A first version deposed honest leaders:** An independent tester (a model) had a liar throttle once and then stop its own load. With four members, its false suspicions and one cut link deposed 5 to 18 honest leaders in 30 s.
  `f + 1` suspicions had confirmed a verdict, each deposal passed it on, and a term change between two ticks did not reset it. It now takes `f + 2`, reaches at most `f - 1` terms, and is reset at the term change.
  That correction has no simulator test: in the one that was tried, the drained backlog cleared the verdict, so it also passed with the first threshold.
- **No fix for half shares:** Followers cannot measure the leader's capacity, and an honest leader's backlog has no bound. So a leader of a loaded shard is excused for any member that gets half of an equal share.
- **Test:** `LeaderJudgmentScenarioTest.secondThrottlingLeaderInARowIsReplaced`, which failed before.
