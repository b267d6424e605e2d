# The copy of a damaged open segment filled the disk

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With less free space than the segment's size, the node stayed down and its partial copy kept all free space.

**Cause.** Recovery copied the whole file before cutting it, and left the temporary file after a failure.

**Fix.** Only the part that is cut moves, 1 MiB at a time from the end, each step synced before the source is shortened. A wholly
invalid file is renamed.

**Test.** `DiskFaultTest.keepingADamagedTailTakesOneChunkOfSpace`.

**Cost.** Two syncs per MiB that is cut.
