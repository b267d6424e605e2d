# A killed `archive` left a copy that `expire` missed

An independent tester (a model) found it on real processes.

- **Symptom:** After SIGTERM during an upload, a whole segment stayed as `<uuid>.tmp`, so its entries outlived their expiry.
- **Cause:** Listings skip temporary files, and only their writer deleted them.
- **Fix:** A writer locks its temporary file. `archive` and `expire` delete those that are not locked. A range in the name would have
  missed the files that earlier releases left.
- **Test:** `RetentionIT.aKilledUploadLeavesNoCopyOfExpiredEntries`.
- **Cost:** One more listing per run. The archive's file system must have locks.

A second tester (a model) found that a file of another account, in a sticky directory, then made every other member's `archive` fail.
`archive` now names such a file and goes on; `expire` exits with 3 (`ArchivingTest.anAbandonedUploadOfAnotherAccountIsOnlyReported`).

A third tester (a model) found that `archive` deleted a running upload of 95175ef4, which takes no lock. A locked upload now has its own name, `<uuid>.locked.tmp`.
Only `expire` deletes the other kind, and only once every member has upgraded. Such a file also shows that an archive without segments is not new, so `archive` does not
call its member list complete (`RetentionIT.anEarlierReleasesRunningUploadIsKeptAndShowsAnUnknownMember`). A minimum age was rejected: a stalled mount can exceed any.
