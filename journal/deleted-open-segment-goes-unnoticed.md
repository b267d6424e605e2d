# A node kept signing after its data directory was deleted

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `data/` was deleted beside each running node in turn, an entry got a receipt with no copy on any disk.

**Cause.** Writes and syncs of an unlinked file succeed.

**Fix.** After each sync, the log and vote writers check that their path still names the same file. Otherwise the store fails, and
the node recovers as after a lost disk.

**Test.** `DiskFaultTest.acknowledgesNoWriteToADeletedFile`.

**Cost.** One `stat` per sync; not measured.
