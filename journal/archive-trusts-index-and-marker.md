# An archive's indexes and markers were trusted

The project's own documents listed it; an independent reviewer (a model) collected it as a bug.

- **A default `lookup` omitted the entries that a forged index leaves out.** [It now verifies every entry](one-index-omits-matches.md).
- **`archive` confirmed a segment that decayed without a change of its size, change time or ETag.** Each run now streams a random sample of the older segments
  and checks their checksums: 256 MiB, or as much as it copied. A failure revokes the segment's marker, so later runs fail without luck. The marker is
  overwritten, since a bucket may forbid deletions. The verdict says how many segments were not read
  (`ArchiveVerdictIT.aCopyThatDecaysWithoutANewVersionIsNotConfirmed`). The cost is that read in every run.
- **The verdict still said "holds every entry" of segments that the run had not read**, with a second line that counted them. Only a read can show decay; reading all would take a day per run
  once the archive has a few terabytes, and cold storage refuses it. So the verdict changed, not the detection: such a run says "has a segment for every entry", and in the same line how many
  segments it cannot confirm (`aCopyThatDecaysInColdStorageIsNotConfirmed`). Decay in those segments stays unnoticed until a later sample, `prune` or `audit` reads them.
  The cost: a script that searches a large archive's output for the earlier words must test the exit code instead.

An independent tester (a model) found that a read error in that sample ended `archive` before the later shards. It is now one segment's failure, with the file's name and
exit code 3 (`ArchiveVerdictIT.anUnreadableOldCopyIsNamedAndStopsNoOtherShard`).
Another found the same for the read-back of a new copy. Any I/O error now fails only its shard (`ArchiveVerdictIT.aFailedReadOfANewCopyStopsNoOtherShard`), so an unreachable store costs one timeout per shard.
