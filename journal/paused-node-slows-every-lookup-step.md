# A paused node slowed every step of a lookup

- **Found by:** an independent tester (a model).
- **Symptom:** Without a tag secret, one paused node of another member added 1 s to each step of a lookup that chose it.
- **Cause:** Each step's `AgreementQuery` asked f+1 random nodes and more after 1 s, and recorded nothing about the node that had not answered.
- **Fix:** A node without an answer when a query widens is asked last by that client's later queries, until it answers one. This is separate from the avoidance of failed nodes, so a slow answer does not move appends or reads away from the home node.
- **Test:** `AgreementQueryTest`.
- **Cost:** Each paused node can still cost a client 1 s once.
