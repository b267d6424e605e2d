# export moved its cursor past entries that reached no feed

**Found by** an independent tester (a model), in four cases.

| Trigger | Cause | Fix |
|---|---|---|
| logrotate renames, compresses and deletes the feed | A synced write counted as delivered, although the file had no name | A page counts only if the file still has its name *after* the write. Otherwise it is printed again in the new file (`FeedFile`) |
| The feed is writable but not readable, and ends in a torn line | An unreadable file counted as complete | The lock file holds the size after the last complete line. Any other size gets a newline |
| The cursor's `member_name` is edited | The filter then passed nothing | A name that the member never had is exit code 2 |
| The member is replaced under a new name | The same | Its own client continues under the new name. Any other source cannot know whether that is the same organization, and stops before its first entry |

Checking the link count alone was rejected: what is written between the compression and the deletion would still be lost. A newline at every start would have put empty lines into a JSON Lines feed.
A cursor file that cannot be examined is now an error, and no longer a new cursor.

**Cost.** Two system calls per page. A page that is written during a rotation is in both files. `copytruncate` leaves no sign of what it discards, so the manual rules it out.

**Tests.** `IncrementalCommandsIT.printsEachOwnEntryOfAllShardsAcrossSignalsAndKills`, `stopsAtPrunedEntriesAndContinuesFromTheArchive`, and `GatewayEpochIT.aNewcomerReportsNoLossForItsPredecessorsEntries`.
