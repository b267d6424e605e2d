# A backfill never ended on a narrow link

**Found by.** An independent tester (a model), on real processes.

**Symptom.** At 0.8 Mbit/s, every response missed its timeout, and the requests kept the link full.

**Cause.** The timeout of 10 s was fixed.

**Fix.** A peer gets twice the time that it last needed, from 10 s to 5 minutes. The time counts against its share, so a liar
gains nothing.

**Rejected.** One timeout for all peers would double for each silent liar in turn.

**Test.** `HistoryServiceTest.timeoutGrowsUntilASlowResponseArrives`.

**Cost.** Each peer times out once before its timeout fits.
