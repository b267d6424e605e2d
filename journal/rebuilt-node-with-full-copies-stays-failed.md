# A rebuilt node with full copies stayed failed after an expiry

An independent tester (a model) found it on real processes.

- **Symptom:** A node with `keep_full_copies` replaced its disk after a retention had deleted the start. It fetched no coded entry, and
  counted as failed for a whole retention.
- **Cause:** `SegmentFetcher.fillCodedPrefix` could start only at genesis or at the previous segment.
- **Fix:** It replays the ledger state of the first kept range up to that range's first checkpoint, and starts a segment there. The blocks
  before that checkpoint are past their retention, and do not count as missing.
- **Test:** `HistoryServiceTest.aNodeWithFullCopiesRebuildsItsSegmentsAfterAnExpiry`.
- **Cost:** None.
