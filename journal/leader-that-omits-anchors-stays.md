# A leader that omitted anchors stayed for 3 s per member

- **Found by:** Earlier simulator runs.
- **Symptom:** With 7 members it stayed for 24 s. By the same rule, 45 members would need over 95 s.
- **Cause:** A follower suspects only after it has offered its own anchor, and followers took turns at 3 s intervals.
- **Fix:** They take turns in groups of 1, 2, 4 and so on. With 7 members the leader is out after 17.4 s. With 45, the last group offers after 23 s.
- **Test:** `AnchorScenarioTest.leaderThatOmitsAnchorsIsReplaced`, which had no limit.
- **Cost:** If the siblings of the leader and of the first follower are down, several followers offer an anchor at once.
