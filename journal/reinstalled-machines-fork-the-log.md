# Machines that were installed again from the member's directory forked the log

**Problem.** An independent tester (a model) lost three machines of four while the fourth was down, and installed them again by the operator's guide, which copies `shards/S/` from the member's directory.
That still held the unused `data/` of `member join --new-cluster`, so the three began a second log.

**Cause.** An unused directory had no marker, so that it could be copied to its machine. Its statement that the node had never voted therefore held for ever.

**Fix.** `member join --new-cluster` writes `creation-marker`. A node refuses a copy of such a directory once it is a day old, until the operator runs `data moved` or `data restored`. The guide also says to delete the original.

| Option | Verdict |
|---|---|
| Refuse every copy | Every first installation would need `data moved`, so the guide would contain it, and a repeated installation would repeat it |
| Start a new log only when all members answer | A cluster could not start without every member |
| Refuse the original too after a day | It has provably not run, and members take days to agree on a start |

**What remains.** Within that day, the second installation equals the first in every byte, and the nodes hear from no peer that has a log. The tester's script runs within minutes, so it still shows the fork.
Directories of earlier releases have no marker; the changelog says to delete them.

**A related find that needs no fix.** Release 71dec37a ignores the file that `data restored` writes, so a rollback to it straight after that command could fork the log. A node can now roll back only to 4850d3b2, which knows the file.

**Test.** `CopyMarkerTest.copyOfANewDirectoryPassesOnlyOnItsFirstDay`.
