# One long range of tiny entries exhausted the heap

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A node that caught up exited with `OutOfMemoryError` after a liar answered with a true range of about 96 MiB of
one-byte entries.

**Cause.** A requester holds a whole range in memory, and the limit counted only payload bytes.

**Fix.** Ranges, and the blocks below the next checkpoint, count 128 bytes per entry too. A range also has at most 2,048 blocks,
so the requester's stored checkpoints stay close enough to be served. An oversized range counts as missing history, so a snapshot
follows if no peer has a nearer checkpoint.

**Test.** `RangeLimitTest`. The tester's case caught up 14.5 million entries with a peak of 584 MB.

**Cost.** None measured.
