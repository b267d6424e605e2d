# The gateway did not sync the parents of its new directories

**Found by.** The project's own review of its libraries (a model).

**How it showed.** It did not show: a tester kept the data directory through a power loss on ext4, XFS and Btrfs. POSIX does not promise that.

**Cause.** `Files.createDirectories` syncs nothing.

**Fix.** `AtomicFiles.createDirectories` syncs the parent of each directory that it creates. The data directory, `database`, `credentials`, `rejected` and `gateway init` use it.

**Test.** No available file system shows the loss, so `DatabaseTest.syncsTheParentOfEachDirectoryThatItCreates` records the syncs with the JDK's flight recorder.

**Cost.** A few syncs at the first start.
