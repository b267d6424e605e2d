# A valid receipt failed because the home node lacked its epoch

- **Found by:** an independent tester (a model).
- **Symptom:** `read --receipts` and `prove` exited with 1: "epoch 1 is unknown".
- **Cause:** The client asked one node for newer epochs, once.
- **Fix:** It asks more and more nodes until one supplies the next epoch, which needs no quorum, or until f+1 confirm that the shard has none. Then the result is "cannot check", exit 2.
- **Test:** `ReadTest.theEpochOfAReceiptIsLearnedFromAnyNodeWithoutAQuorum`.
- **Cost:** At least f+1 connections for a receipt of an unknown epoch.
