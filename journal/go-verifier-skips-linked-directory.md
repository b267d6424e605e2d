# The Go verifier skipped linked directories

An independent tester (a model) found it on real processes.

- **Symptom:** An intact log behind a symbolic link "has no .segment file".
- **Cause:** `filepath.WalkDir` follows no link.
- **Fix:** Its own walk follows them.
- **Test:** `VerifierAgreementIT.theIndependentVerifierFollowsALinkToADirectory`.
- **Cost:** None.
