# A resumed append waited for a producer that waited for it

**Found by** an independent tester (a model). The fix of [other-piped-append-destroys-resume-state.md](other-piped-append-destroys-resume-state.md) caused this.

**Cause.** The choice of a state waited for every submitted line, and the producer for each receipt.

**Fix.** After a pause of 5 s, an input that has matched so far continues the append. A later mismatch is refused, and deletes nothing.

**Test.** `PipeStateTest.producerThatWaitsForEachReceiptContinues`.
