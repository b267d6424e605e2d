# Copied and re-initialized data directories

## The problem

An independent tester (a model) restored two directories of four from file backups, with one node down, and got two valid receipts for one index. No liar was needed.
[The earlier entry](restored-disk-and-liar-fork-the-log.md) proves that no protocol can prevent this, and that stands. But it rejected detection because a move would
count as a lost disk. The answer is to ask the operator: the file system shows that there was a copy, and only the operator knows of what.

## Detecting a copy

| Option | Verdict |
|---|---|
| Inode number | ext4 reuses it after `rm` and `cp`, and FUSE and CIFS can change it at a remount |
| Device number, path | They change at a reboot or a rename |
| Change time | It shows a copy in place, but also `chown -R` and a relabeling, which container platforms do at each mount |
| The vote file's birth time | The file is created at each start, so a backup of the same run that is written in place matches |
| A marker whose name holds its birth time, rotated | A live backup can list the old name and miss both |
| **A marker whose content is its birth time, replaced every 5 s** | Chosen. A copy in place puts old content into a newer file |

The renewal costs one small synced file every 5 s, on its own thread. It checks first, so it cannot bless a copy that is made under a running node.
A damaged marker passes, since damage must heal without an operator. Without birth times the JDK reports the modification time, so the marker sets that to the recorded value;
that case was not run. A directory has no marker before its first start, so generated directories can be copied to their machines.

An independent tester (a model) then forked the log with a restore that left the marker out. Recording the vote file's birth time in the marker would refuse a directory after a crash
between the two writes, or after a rollback to 71dec37a, which creates the vote file anew. So the vote file carries its own, after the slots, where that release ignores and drops it.

`data restored` only leaves a file, and the node clears `intact` itself, on the path of a damaged vote file. So the blocks stay, and root never owns the vote file.

The fault runner's `restore` and `clone` run the equivalent of `data moved`, so they still test a rollback that the node cannot see.

## `--new-cluster` on a rebuilt machine

| Option | Result |
|---|---|
| Start from genesis only if all peers report an empty log | Not built: a cluster could not start without every member |
| A never-used disk is lost once any checkpoint is known | Built first. **It breaks P8** for a member that really starts late: the bare honest quorum that needs it never resumes. The campaign failed at seeds 237 and 261. It also changed the timing of ordinary starts, which failed 6 other simulator cases |
| Look for the member's own signature in the peers' answers | Not built: a checkpoint has only a quorum's signatures, and a member that was down has none |
| **The ledger names the members that have reported** | Chosen: 16 bytes of state. A never-used disk of such a member is lost, for itself and for the peers that it answers |

What remains cannot be decided: if no answering peer's log has a report of the member, the run equals that of a late first start.

Two wrong guesses. I first counted every member as reported in a log that began before version 4, which was the rejected rule again for those logs.
I blamed the resulting failures on reports of window 0, which a node signs before it has stored any vote state. That was not the cause, but it is a real hole, so those reports do not count.

`ReplacementScenarioTest` asserted that an initialized newcomer which joins again forks the log. This rule prevents that fork, so the test now asserts that the node waits.
That weakens the reason against [initialized newcomers](replacement-beside-lost-disk-stops-shard.md): a replacement could remove its member from the set. It was not tried.

## Ports

One tester's script, on evidence that a crash loses, puts a copy of a directory back to imitate a power loss. Its port adds `data moved`.
