# Open: an archive's indexes and markers are trusted

The project's own documents listed it; an independent reviewer (a model) collected it as a bug. Neither part is fixed, and no fix was built. Each has an expected failure.

- **A default `lookup` omits the entries that a forged index leaves out** (`ArchiveQueryIT.aForgedIndexHidesNoEntry`). No header commits to
  a key index, so only reading every entry can show that a key is absent. That is `--complete`; the default verdict says that an index can
  omit entries. Checksums find an index that is damaged by accident, which is then derived again.
- **`archive` confirms a segment that decayed without a change of its size, change time or ETag**
  (`ArchiveVerdictIT.aCopyThatDecaysWithoutANewVersionIsNotConfirmed`). Only reading it again can show that. Doing so in every run would take
  time in proportion to the whole archive, and is impossible in cold storage. `prune` does read each copy again before it deletes the
  original, and `audit` reads everything.
