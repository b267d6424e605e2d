# A muted leader equivocated without a ban

- **Found by:** An independent tester (a model).
- **Symptom:** A leader that sent an invalid signature between two conflicting proposals got only a strike.
- **Cause:** A node discarded every message of a muted peer before comparing its headers.
- **Fix:** A muted peer's headers are compared like any other's. Its messages have no other effect.
- **What failed:** The first fix compared one header per tick, and a leader that used up this budget escaped again. The budget protected nothing:
  a peer that is not muted can cause as many signature checks with authentic headers, and the transport gives each peer only its share of the event loop.
- **Test:** `LyingLeaderScenarioTest.mutedLeaderIsBannedForAConflictingHeader`.
- **Cost:** A muted peer can cause signature checks within that share.
