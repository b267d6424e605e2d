# The two verifiers checked different records

The project's own documents listed it; an independent reviewer (a model) collected it as a bug.

- **Symptom:** Java rejected a malformed SNAPSHOT record that Go skipped. Both accepted an altered one. Only Go checked a repeated CHECKPOINT.
- **Cause:** The format left those records to the verifier.
- **Fix:** Go and `--all-signatures` verify all of them. Go also accepted a certified block that broke the scoring rules or a bound on the state. It now keeps the whole state, and compares `state_hash`, the log time, the gate and the handover flag of every block.
- **Test:** `VerifierAgreementIT`. `theIndependentVerifierReplaysEveryScoringRule` compares the two on random histories of 900 windows. The capacity limits are not reached by any test of the Go code.
- **Not a disagreement:** Go finds no cut tail, and neither does `verify log` with the same input. That takes receipts or other shards, which only `audit` reads.
- **Cost:** `--all-signatures` verifies one snapshot per 4 to 32 MiB.
