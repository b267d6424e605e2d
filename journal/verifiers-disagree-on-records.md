# The two verifiers checked different records

The project's own documents listed it; an independent reviewer (a model) collected it as a bug.

- **Symptom:** Java rejected a malformed SNAPSHOT record that Go skipped. Both accepted an altered one. Only Go checked a repeated CHECKPOINT.
- **Cause:** The format left those records to the verifier.
- **Fix:** Go and `--all-signatures` verify all of them. Go still does not replay the scoring rules and the bounds on the state, so it accepts a block that breaks them if a quorum certified it; porting those rules was not attempted.
- **Test:** `VerifierAgreementIT`, with an expected failure for the open part.
- **Cost:** `--all-signatures` verifies one snapshot per 4 to 32 MiB.
