# `prove inclusion --receipts` called a kept entry lost

**Found by** an independent tester (a model), after a shard had kept the blocks of a survivor that did not report.

**Cause.** The command rejected the receipt as beyond the recovery point before it asked the nodes.

**Fix.** It verifies the receipt's proof and signatures, and reports the loss only if the log lacks that leaf.

**Cost.** None.

**Test.** `DisasterRecoveryIT.receiptOfAKeptEntryIsRenewed`.
