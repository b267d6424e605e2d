# One member's `expire` deleted another's copies

An independent tester (a model) found it on real processes.

- **Symptom:** In a shared archive, member 1's `expire` deleted the only copy of 200 entries that member 0 had archived and pruned.
- **Cause:** Nothing recorded who relies on an archive.
- **Fix:** `archive` and `prune` store `members/<name>.member`. `expire` deletes a file only if each current member named there has expired it, and lists the members again before each deletion. Record names hold the signer, so that members do not replace each other's. Refusing to archive below a foreign record was rejected: it protects nothing that was archived before the record.
- **Test:** `RetentionIT.aSharedArchiveKeepsSegmentsUntilEveryMemberHasExpiredThem`.
- **Cost:** One listing per deleted file. A member is protected from its first `archive` or `prune` with this version on. There is no lock, so an `expire` that is paused between a listing and its deletion, throughout another member's very first `archive` and `prune`, still deletes that one file.

An independent tester (a model) then tried the fix. 
- An archive moved with `download` lost `members/`. It is now copied (`RetentionIT.aDownloadedArchiveKeepsItsMembers`).
- `prune` fails on an earlier release's archive that it cannot write to. That stays: without the file, another member could delete the only copy.
- An earlier release's archive does not say who uses it. Nodes seal at different heights, so a shared one has overlapping segments, and
  `expire` now deletes nothing in such an archive until the operator has created `members/complete`
  (`RetentionIT.anEarlierReleasesArchiveOfSeveralNodesIsKeptUntilItsMembersAreKnown`). The cost is that step for one member's archive that
  has outlived a lost disk, which overlaps too.
- If all nodes sealed at the same heights, the second member's `archive` stored nothing. The archive is then byte for byte that of one member, so no rule can
  tell them apart. `expire` therefore needs `members/complete` in every archive of an earlier release (`RetentionIT.anArchiveOfAnEarlierReleaseKeepsOtherMembersSegments`).
  The cost is that upgrade step for every such archive.
- A third tester (a model) found that `download` copied `members/complete` into such an archive. It now does so only into an empty one
  (`RetentionIT.aDownloadDoesNotCompleteTheMemberListOfAnotherArchive`).
- A fourth (a model) noted that a replaced member's file was ignored, so its copies were unprotected until the newcomer's first `archive`. The file now stands for the
  successor (`RetentionIT.aReplacedMembersCopiesAreKeptForItsSuccessor`).
