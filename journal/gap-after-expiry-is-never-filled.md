# A gap at the expiry height was never filled

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The oldest segment after an expiry was lost, and was not fetched although every peer held it.

**Cause.** The fetcher read the checkpoint before the gap from an index that expiry had deleted.

**Fix.** It takes that checkpoint from the expiry record, and verifies it.

**Test.** `HistoryServiceTest.fillsAGapThatBeginsAtTheExpiryHeight`.

**Cost.** None.
