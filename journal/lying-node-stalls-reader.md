# One node held a reader at a trickle

- **Found by:** an independent tester (a model).
- **Symptom:** With one true entry every 6 s, readers neither failed over nor timed out.
- **Cause:** Any answer within 8 s counted as progress.
- **Fix:** A session tries another node once it has waited 3 s for less than a full page of a backlog, and a follower also if its backlog has not shrunk between two confirmations. It tries every node before it returns to a slow one. An honest node can be that slow too, so the node gets no penalty, and stays in use if no other connects.
- **Test:** `ReadTest.readerLeavesANodeWithSlowSmallPages`.
- **Cost:** On a slow link or a congested shard, a reader changes nodes every 3 s.
