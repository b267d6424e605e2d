# A liar that repeats votes keeps its score (open)

- **Found by:** Earlier simulator runs ([false-measurements.md](false-measurements.md)).
- **Symptom:** A member whose disk has stopped stays eligible if it signs whatever its peers have voted for.
- **Why no timing rule fixes it:** A vote names only a block's hash, and the repeated vote is the message that an honest node one hop further away sends at the same moment.
  Even a challenge for the block's bytes would show only that the liar can fetch them. As leader it is judged by its blocks like any other.
- **Why no other rule does:** A liar can run the unchanged node on a disk in memory. It then sends exactly the messages of an honest node with a fast disk, so any rule that excludes it excludes that node too.
  P2 does not rely on its copy: 17 of a receipt's 31 signers are honest.
- **Test:** `FalseMeasurementScenarioTest.repeatedVotesDoNotKeepAMemberWithoutADiskEligible`, an expected failure.
- **Related:** The same runs left a restarted node 220 blocks behind under a flood of chunk or control requests, at half of the capacity. That no longer repeats on the test's seed, for a cause that was not traced.
  `nodeCatchesUpDuringARequestFloodAtHalfOfTheCapacity` guards it.
