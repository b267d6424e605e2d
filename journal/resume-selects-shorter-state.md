# A rerun continued the shorter of two interrupted appends

**Found by** an independent tester (a model). It stored its rows twice, with exit code 0.

**Cause.** The first state that the input repeats was taken.

**Fix.** The longest one is taken.

**Test.** `PipeStateTest.longestRepeatedAppendContinues`.
