# One node chose the newest epoch

- **Found by:** an independent tester (a model).
- **Symptom:** `configuration fetch` printed epoch 0 with exit 0, because its home node had missed epoch 1.
- **Cause:** `fetchConfigurations` asked one node, with no freshness confirmation.
- **Fix:** It waits until f+1 nodes confirm the shard's current epoch.
- **Test:** `ReadTest.oneNodeCannotWithholdAnEpoch`.
- **Cost:** Without a quorum the call fails, with exit 3.
