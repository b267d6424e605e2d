# An escalation cleared its sender's forwarded bundles

- **Found by:** A developer (a model), when seeds 5 and 16 of `SlowQuorumScenarioTest` failed after the third round of votes was added.
- **Symptom:** In a bare quorum with a node whose link is 400 ms late, that node's member waited over 5 s while the others were served. Real processes had shown such waits, untraced ([route-changes.md](route-changes.md)).
- **Cause:** `BundlePool` clears a sender's queue when its certificate changes. Forwards of a registered client carry none and escalations do, so a late escalation counted as a change.
  The leader then had to ask for the gap, or, for its own member, wait 3.6 s for the resend timeout.
- **Fix:** A queue without a certificate is kept. 18 of 18 seeds pass, against 15.
- **Test:** Seeds 5 and 16 of `SlowQuorumScenarioTest`.
