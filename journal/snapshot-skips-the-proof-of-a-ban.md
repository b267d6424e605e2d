# A node that passed a ban by snapshot held no proof of it

- **Found by:** An independent tester (a model), as a lead. Another showed it on real processes.
- **Symptom:** A node that was down during a ban, or lost its disk afterwards, and then continued from a snapshot listed the ban but held no evidence. `auditlog evidence` exported nothing from it,
  and it could not offer the proof to another shard. Once each honest node had taken a snapshot, a shard that had been down never banned the equivocator, which then led it.
- **Cause:** A node took evidence from the blocks that it checkpointed, and refused offers that the ledger would not admit, which includes those against a banned member. A snapshot has only the set of banned members.
- **Fix:** While the checkpoint lists a ban whose evidence the node lacks, it asks one random peer a second (`EvidenceSync`). It verifies and stores an offer against a banned member like any other.
  Sending the evidence with the snapshot was rejected: no signature covers its presence, so a faulty source could omit it, and nodes that already lack a proof would never get it.
- **Test:** `LateEvidenceScenarioTest.nodeThatPassesABanBySnapshotObtainsItsProof`, which failed before.
- **Cost:** One more message type, `EvidenceRequest`. If no peer holds the proof, the node sends one short request a second until a client submits it.
