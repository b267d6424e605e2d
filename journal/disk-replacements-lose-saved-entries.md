# A node without its history counted as healthy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Three disks were replaced in turn, each when `status` tolerated a failure, while a liar slowed the backfill. Most
saved entries were then on no honest disk.

**Cause.** No client could see a node's gaps, and a slow peer kept the transfer for a whole segment.

**Fix.** `status` asks each node for its highest missing height and its pruned height. A node that lacks history counts as failed,
unless `f + 1` members have pruned that height. The store reports a gap as soon as it installs the snapshot. For the slow peer,
see forged-history-holds-the-repair-thread.md.

**Rejected.** New fields in `NodeStatus` would break older clients, which decode it while appending.

**Test.** `HistoryStatusTest`.

**Cost.** One more request per node for `status`. A node of an older release does not know it, and counts as complete.

**Regression.** A second tester (a model) replaced three disks after all members had pruned. Too few nodes then remembered their pruning, and
`status` counted all three as failed for good. One member's pruning now suffices if no answering node holds the range:
`HistoryStatusTest.prunedHistoryThatNoNodeHoldsIsNoFailure`.

With all four disks replaced, no node remembered the pruning. Waiting cannot help then, and no failure can take a copy, so `status` names the
height and counts no failure. That needs an answer from every node, and none may have a retained or damaged file: after
[a snapshot](snapshots-discard-the-last-honest-copies.md), such a file can hold the last copy. The same test has the case.

A node that prunes above its gap reports the gap as pruned too, so two such nodes of four excused each other. An independent tester (a model)
lost saved entries that way with two more replacements.
A node's pruning now counts only above its own gaps: `HistoryStatusTest.pruningAboveAGapDoesNotExcuseIt`.

That fix was incomplete, as another tester (a model) showed with the same loss. Once the backfill had finished, the node had no gap, and its binary search still took one pruned
segment as proof that all lower ones were pruned. It now checks each segment's marker, and starts again below a gap that has changed:
`HistoryServiceTest.segmentsThatArriveBelowPrunedOnesDoNotCountAsPruned`.
