# A segment was moved away while it was being copied back

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The complete copy ended in `damaged/`, and the range stayed pruned.

**Cause.** A segment without a valid index was discarded at its first failed scrub.

**Fix.** A segment with a prune marker is never discarded, only checked again. Without a marker it leaves a gap, which repair
fills from the file in `damaged/`.

**Test.** `DiskFaultTest.keepsAPrunedSegmentThatIsBeingCopiedBack`.

**Cost.** None. [A copy in progress](slow-copy-is-reported-as-damage.md) causes no damage report either.
