# The retry of a completed append never ended

**Found by** an independent tester (a model). `append --id X --resume` exited with 3 for as long as a gateway with the same `client.toml` ran.

**Cause.** The completed append released its stream, and the next client took it. The replay that prints the receipts again insisted on the stream's lock.

**Fix.** A resumed append shares a stream that it cannot lock. The lock only avoids conflicts: saved entries get their receipts under any holder, and a new entry makes one of the two renumber.
Keeping the stream retained was rejected, because only 16 can be, and the 17th id would have had the same fault.

**Cost.** If the input has grown, the two clients delay each other until the append ends.

**Test.** `ClientCommandsIT.completedAppendIsReplayedWhileAnotherClientHoldsItsStream`.
