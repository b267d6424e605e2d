# A muted leader equivocated without a ban

- **Found by:** An independent tester (a model).
- **Symptom:** A leader that sent an invalid signature between two conflicting proposals got only a strike.
- **Cause:** A node discarded every message of a muted peer before comparing its headers.
- **Fix:** A muted peer's headers are compared, one per tick with a burst of 5 s of ticks. Its messages have no other effect.
- **Test:** `LyingLeaderScenarioTest.mutedLeaderIsBannedForAConflictingHeader`.
- **Cost:** A muted peer can cause signature checks at that rate. Headers above the rate are still discarded,
  so a leader that first exhausts it with other headers avoids the comparison. No node acts on a discarded header.
