# Repair overwrote the damaged segment

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a repair, `damaged/` did not hold the altered file.

**Cause.** The new file was renamed over the old one. Moves into `damaged/` could likewise replace an earlier file of the same
name.

**Fix.** The old file is linked into `damaged/` first, as is a damaged vote file. `DamagedFiles` numbers a name that is taken.

**Test.** `HistoryServiceTest.repairUsesTheIntactBlocksThatPeersLack`.

**Cost.** The damaged file takes space until the operator deletes it.
