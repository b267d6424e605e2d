# The restart of the last node with some entries read as their deletion

**Found by** an independent tester (a model). Three members of four had pruned a range, and the fourth restarted. The gateway answered 410, `read` exited with 2, and `export --follow` ended.

**Cause.** The client gives up once all but `f` members lack the entries, so that a liar cannot stall it. Callers took that for proof that nobody has them.

**Fix.** It gives up as early, but `PrunedException.isPermanent` is true only if every member has answered. Otherwise a command exits with 3, a read at the gateway gets 503, and `export --follow` waits.
Lookups and the gateway's spools still go on without the entries, since one dead member would otherwise block them.

**Cost.** While a member is down, a range that is gone everywhere reads as an outage too. The message names that member and the archive.

**Test.** `IncrementalCommandsIT.stopsAtPrunedEntriesAndContinuesFromTheArchive`.
