# Losses in followed files without a gap entry

- **Found by:** The documented limits, a lead of an independent tester (a model), and one failure of `AmbiguousFilesIT`.
- **Symptom:** Records vanished unreported in a short-lived directory behind a link or under an unreadable parent, in a closed file that was moved again before
  a restart, and in a truncation within one poll after a rewrite. A file whose name is not UTF-8 had no watch.
- **Cause:** Only the readable ancestors of the configured path were watched. A start ignored a moved file that it did not find. The new cursor of a rewritten
  file got its watch at the next poll. Paths reached inotify as strings.
- **Fix:** The real path's ancestors and the directory's own renames are watched too. A moved file that is not found gets one `file_missing`, unless the gateway
  saw its deletion. The watch passes to the new cursor, and inotify gets a path's bytes.
- **Test:** `FileRecordsIT.reportsAShortLivedDirectoryBehindALinkOrUnderAnUnreadableParent` and `reportsATruncationJustAfterARewrite`,
  `AmbiguousFilesIT.reportsWritesToMovedFilesDuringAndAfterARestart`, `InotifyTest`.
- **Cost:** A site that renames its archived files again gets a `file_missing` for each at the next restart.

inotify can watch neither an unreadable directory nor its entries. For such a name the gateway now compares the change times of the name and its parent at each poll, since a rename
sets both (`FileRecordsIT.reportsTheReplacementOfAnUnreadableAncestorUnderAnUnreadableParent`). Unrelated changes to both in one poll cause a needless gap entry.

## An append that is overwritten during a pause

The size and times are those of a plain append, and inotify merged the three events into one. It merges only consecutive events, so the gateway now also watches the file's directory in the same
instance, whose events separate them. Two or more events of a file after 0.5 s in which no event was read cause a `not_watching` gap entry. A single append causes none, which a rule without the count could not offer.
Tests: `InodeWatcherTest`, `FileRecordsIT.reportsAnAppendThatIsUndoneAndOverwrittenDuringAPause`. Cost: a pause under a busy writer is a gap entry, and the gateway reads two events for each write.

At first every overflow of the event queue counted as a stall. An independent tester (a model) suspected that busy files beside the followed one then cause gap entries, though 100,000 writes a second did not. An overflow now counts only after a
stall, since the sizes were sampled otherwise (`InodeWatcherTest.suspectsAnOverflowByOtherFilesOnlyAfterAStall`).

## Still open

Each has an expected failure, in `InodeWatcherTest` and `FileRecordsIT`.

| Case | Why |
|---|---|
| An append is truncated away and the file grows again, all between two size samples of a running gateway | Three appends give the same events, size and times, and a busy writer makes those every millisecond. The [private page](syslog-ng-recipe-misses-identical-refill.md) that shows a truncation to the shipper cannot lie beyond the known end of the file |
| A few lines without a time are copied into a file of other records | The bytes are those of a line that recurs by itself, such as a stack trace. Both are saved. Tried: reporting every record that another file had first. That passes this test, and fails `AmbiguousFilesIT.reportsEachExcerptWithTimesButNoRecurringLine` with a false `possible_duplicate` for an ordinary stack trace. The gateway sees the same writes in both cases, so no rule separates them |
