# A hung fragment store blocked the proofs of recent entries

An independent tester (a model) found it on real processes.

- **Symptom:** After one request for a coded entry, no node proved any entry while the store did not answer.
- **Cause:** `FragmentStore` waited without a timeout, on the one thread that builds all proofs.
- **Fix:** Every request to the store has a timeout. A proof that turns out to need the store or a peer moves to the threads of coded reads
  (`RemoteReads`). Choosing the queue from the request was rejected, since a search learns only midway which ranges it needs.
- **Test:** `FragmentStoreTest.aReadThatGetsNoAnswerTimesOut`, `FragmentStoreTest.aLocalQueryWaitsNeitherForTheStoreNorForPeers`.
- **Cost:** A coded proof repeats its local reads. A store must deliver 128 KiB/s.
