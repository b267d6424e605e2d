# A request that could never fit got 429

**Found by.** An independent tester (a model).

**How it showed.** An idle gateway answered every retry of an event with 35,000 patients with 429.

**Cause.** `MemoryBudget` did not tell a shortage from a request larger than the whole budget.

**Fix.** The latter is a 413.

**Test.** `BatchParserTest.refusesPermanentlyARequestThatExceedsTheWholeMemoryBudget`.

**Cost.** None.
