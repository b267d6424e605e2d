# `prune` accepted a copy with an invalid checkpoint

An independent tester (a model) found it on real processes.

- **Symptom:** A copy's intermediate checkpoints had altered signatures. `archive` confirmed it, `prune` deleted the original, and `prove content` then failed.
- **Cause:** Copies got the fast pass, which skips signatures that queries rely on.
- **Fix:** A copy gets the fast pass only if its bytes equal the source's, so that deleting the source loses nothing. Any other copy has every signature verified.
- **Test:** `ArchiveVerdictIT.aCopyWithAnInvalidIntermediateCheckpointIsInvalid`.
- **Cost:** `download`, and the verification of another node's copy, run at the speed of `--all-signatures`. That was not measured again; docs/audit.md has earlier figures.
