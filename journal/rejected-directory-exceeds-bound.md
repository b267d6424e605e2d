# Concurrent oversize messages exceeded the bound of `rejected/`

**Found by.** An independent tester (a model). 12 senders put 24 MiB into a directory bounded at 8 MiB.

**Cause.** Each record measured the free bytes once, and reserved none.

**Fix.** Each write reserves its bytes from a shared counter.

**Test.** `QuarantineTest.overlappingRecordsShareTheBound`.

**Cost.** None measured.
