# An audit failed for intact nodes that kept the start before the first range

`HistorySequenceTest` found it, with seed 9.

- **Symptom:** The audit of all data directories reported `CODED` for the last blocks before their newer segments.
- **Cause:** A rebuilt segment must end at a checkpoint, and `SegmentRebuilder` took the one at the start of each directory's oldest
  segment. That was the kept start, not the segment after the coded ranges.
- **Fix:** It takes the start of every segment that follows a gap.
- **Test:** `HistorySequenceTest`, seed 9.
- **Cost:** None.
