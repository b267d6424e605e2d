# One range that nobody can rebuild stops all coding

The journal recorded it as a limit. It is still open.

- **Symptom:** After a loss beyond the margin, no node signs for a new range until a disaster recovery records the loss, so full copies fill
  the disks.
- **Cause:** A node signs only while it lacks no earlier fragment.
- **Attempt:** A node whose peers supplied too few fragments went on and signed, and only its claims needed every fragment. That was undone:
  a denial looks like a loss, so `CodedHistoryTest.aNodeThatLacksAFragmentSignsNothing` failed, and `fragment_holders` would name members
  that lack a range. A fix needs a signature that does not imply the earlier ranges.
- **Test:** `ChangingHoldersTest.aRangeThatNobodyCanRebuildStopsAChangeOfTheVotersButNotTheCoding`, which is expected to fail.
