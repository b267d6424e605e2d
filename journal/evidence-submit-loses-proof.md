# `evidence --submit` took one node's word

An independent tester (a model) found it on real processes.

- **Symptom:** With the honest nodes down, the accused member's node accepted the proof and dropped it. The command exited with 0.
- **Cause:** One acknowledgement of receipt ended the submission.
- **Fix:** A node confirms only a ban that its log holds, and the client waits for `f + 1` confirmations per shard, as for a revocation.
- **Test:** `LateEvidenceIT.storedHeadersConvictTheirSigners`.
- **Cost:** Without a quorum the command exits with 3.
