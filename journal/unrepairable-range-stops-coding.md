# One range that nobody could rebuild stopped all coding

The journal recorded it as a limit.

- **Symptom:** After a loss beyond the margin, no node signed for a new range, so full copies filled the disks.
- **Cause:** A node signed only while it lacked no earlier fragment, and a node with a new disk rebuilt the ranges strictly in order.
- **Fix:** If the peers supply too few fragments, the node keeps the range as a suspect, goes on, and signs. That is safe, since a pending
  change of the voters discards the signers and counts only claims, which still need every fragment. A node with a new disk skips a range
  only while enough peers are connected to certify one.
- **Test:** `ChangingHoldersTest.aRangeThatNobodyCanRebuildStopsAChangeOfTheVotersButNotTheCoding`.
- **Cost:** `fragment_holders` can then name a member that lacks that range, which `missing_spans` lists.
- **Limit:** Coding still waits for the sweep after a cluster has shrunk, and for its number of signers, which is the margin.
