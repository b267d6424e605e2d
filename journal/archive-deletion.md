# Deleting from an archive without hiding or losing anything

## Problem

Three faults of `expire` and `archive` remained at 71dec37a.

1. On S3, `expire` first sent a deletion without a version id. Under a legal hold that request succeeds, because it only adds a delete marker, and
   the deletion of the version is then refused. The entries were retained, but no lookup found them. The index and marker of the held segment had
   been deleted before it, since their names sort first.
2. `expire` listed the archive's members and then deleted a file. Paused between the two, it could delete the only copy of a member that registered and pruned meanwhile.
3. `archive` scrubbed a random sample, so no time bounded how long decay could stay unnoticed.

## Options

| Fault | Option | Verdict |
|---|---|---|
| 1 | Store the expiry record after the deletions | Rejected. The first guess was that the record hid the entries, but queries use every segment that exists. A crash would leave a gap that nothing excuses |
| 1 | Ask for the hold first | Rejected. It needs another permission, and a hold can be set a moment later |
| 1 | Delete by version id only: delete markers, then versions from the oldest, and a segment before its index | **Chosen.** A refusal at any step leaves the newest version visible. A repeated `expire` also removes a marker that an earlier release left |
| 2 | Refuse shared archives | Rejected. They exist, and are documented |
| 2 | A lease | Rejected. A paused process outlives any timeout, which is the fault itself |
| 2 | Refuse to prune whatever another member has ever expired | Rejected. That never ends for a member with a longer retention |
| 2 | Each side writes its own file and then looks for the other's | **Chosen** (`DeletionLock`). It needs only that a listing shows a completed write, which S3 and local file systems give. A killed `expire` leaves its lock, and `prune` then names the file |
| 3 | Scrub from the oldest segment on | Rejected. A run scrubs as much as it copies, so the cursor would move as fast as the archive's end and never wrap |
| 3 | Scrub from the newest towards the oldest, then wrap | **Chosen** (`ScrubCursor`). A pass takes at most as long as the archive took to write |

Cold storage still cannot be scrubbed, and a network file system that caches listings can break the lock's assumption.

## Tests

`DeletionIT` has the refused deletion, and a `prune` that runs while a deletion is in flight. Both fail on 71dec37a. `MockS3` now lists an object's current
version, as S3 does; before, it listed only the versions behind a delete marker.
