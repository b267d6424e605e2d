# One node chose the checkpoint of an inclusion proof

- **Found by:** an independent tester (a model).
- **Symptom:** A node that replayed an old answer made `prove inclusion` print tree size 1 for a log of 101.
- **Cause:** `proveInclusion` trusted one node's freshness. A reader asked f+1 nodes only at the end of the log, which a read of one entry never reaches.
- **Fix:** Both ask f+1 nodes first, and every answer must extend that checkpoint. That includes `read --node`, which trusted its node for the end of the log. The fault tests' probes call `skipEndConfirmation`, so that they still see a node's own stale answer.
- **Test:** `ReadTest.inclusionProofIsUnderACurrentCheckpoint`, `theOnlyNodeCannotEndTheLogEarly`.
- **Cost:** f+1 connections before the first page, also for one entry and with `--node`, unless the reader presents a receipt.
