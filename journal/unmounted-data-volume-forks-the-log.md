# A start without the data volume forked the log

**Problem.** An independent tester (a model) started two nodes of four once while their data volumes were not mounted. Each took the empty mount point for a lost disk, caught up and voted.
At the next start the volumes were back and counted as intact, so both nodes had forgotten votes. A saved entry vanished, and another got a receipt for its index.
The same held for a snapshot of the volume, a directory that was renamed back, and a backup of an earlier release.

**Cause.** Everything that told an old directory from the current one was stored inside that directory.

**Fix.** `DataGeneration` writes a growing number into the directory, and then into `generations/` beside the genesis file. A directory with a lower number than that record is a lost disk that keeps its blocks.
The number grows at each start of an intact directory, before the first vote of a recovered one, every 5 s, and at a stop. The systemd units also require their mounts.

| Option | Verdict |
|---|---|
| Refuse an empty directory once the node has run | A replaced disk would need another command, and a snapshot would still pass |
| Raise the record at every start | A reboot of all machines without their volumes would outdate every volume, although nobody could vote. That would turn an outage into a disaster |
| A random identifier instead of a number | A record that is restored from the backup of the settings would outdate the current directory |
| Raise the record with every vote | It would close the last 5 s, for a second synced write in each vote |
| Check before the store is opened | Another node's volume, mounted by mistake, would be marked as lost. The check now follows that of the directory's owner |

**What remains.** A rollback of the whole machine takes the record with it, and [equals a crash](restored-disk-and-liar-fork-the-log.md). So does a snapshot from the last 5 s before a crash.
A second tester (a model) forked the log by rolling both nodes back to 4850d3b2, which ignores the record. The new release cannot change a volume that is not mounted, so the upgrade guide names that step.
The fault runner's `restore` deletes the record, so it still tests a rollback that the node cannot see.

**Cost.** Two more small synced files every 5 s, on the marker's thread. The directory of the genesis file must be writable, where a failure to update `configurations.json` was only a warning. `check --node` tests that.

**Test.** `DataGenerationTest`, and the last steps of `CopiedDirectoryIT`.
