# After a key rotation, one node could not serve earlier entries

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After 3 of 4 members rotated their keys, an earlier entry that only one node retained was unreadable. `read --receipts` with one node up failed too.
- **Cause:** `RetiredKeyCheck` needed f+1 nodes for every header that only retired keys certify. Current keys proved the entry's content, but not its log time.
- **Fix:** If those nodes need over 1 s, the serving node sends the headers up to one that current keys certify (`Request.GetHeaders`, `HeaderChain`). The client keeps one hash per answer, so later pages take one request.
- **Not chosen:** Returning the entry with an unproven time would let retired keys move an entry out of a lookup's range.
- **Test:** `RetiredKeyTest.entryOfTheRetiredEpochIsReadFromTheOnlyNodeThatRetainsIt`, and `ConfigurationIT.rotatesEveryLiveKeyWithExactlyAQuorumUp` on real processes.
- **Cost:** The chain grows with the blocks between the entry and the rotation, at up to 4,097 headers a request, and must arrive within the timeout. Its speed was not measured.
