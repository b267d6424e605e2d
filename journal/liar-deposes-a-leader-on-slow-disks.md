# A liar and one cut link deposed a leader if all disks were slow

- **Found by:** An independent tester (a model), reviewing [the rule for a slow follower](slow-follower-disk-keeps-starving-leader.md).
- **Symptom:** With syncs of 260 ms at every node, `f` false suspicions and one follower that could not reach the leader ended a healthy term.
- **Cause:** That rule compared a node's work with an absolute 250 ms, so every node joined `f + 1` suspicions.
- **Fix:** The work must also take twice as long as that of `f + 1` peers, of which one is honest.
- **Test:** `LyingLeaderScenarioTest.liarAndOneCutLinkDoNotDeposeALeaderIfAllDisksAreSlow`.
- **Cost:** If all honest disks are that slow, their timers run slowly under a starving leader too, as they did before that rule.
