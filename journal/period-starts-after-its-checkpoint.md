# An audit of a period reported intact coded history as missing

- **Found by:** `IncrementalCommandsIT.periodsOfCodedHistoryNeedOnlyTheirOwnRanges` on starved processors. `audit --continue` failed with "no segment holds the 400 entries before index 400", and did so again on the same directories.
- **Cause:** The search chose the range of heights 97 to 104, because its first checkpoint, at 109, lay before the period. The rebuilder used only checkpoints inside a range, and the next range had only that at 111. So the first segment began too late.
- **Fix:** Until a segment has started, the rebuilder carries a range's last checkpoint into the following ranges. Later checkpoints are as before, so adjacent periods still meet.
- **Not chosen:** Stepping back to a range with a checkpoint inside it. Members have different checkpoints, so that could be far.
- **Test:** `CodedHistoryTest.rebuiltSegmentsStartBeforeAPeriodAtAnyHeight`.
