# Open: an archive's indexes and markers are trusted

The project's own documents listed it; an independent reviewer (a model) collected it as a bug. The second part is not fixed, and has an expected failure.

- **A default `lookup` omitted the entries that a forged index leaves out.** [It now verifies every entry](one-index-omits-matches.md).
- **`archive` confirms a segment that decayed without a change of its size, change time or ETag**
  (`ArchiveVerdictIT.aCopyThatDecaysWithoutANewVersionIsNotConfirmed`). Only reading it again can show that. Doing so in every run would take
  time in proportion to the whole archive, and is impossible in cold storage. `prune` does read each copy again before it deletes the
  original, and `audit` reads everything.
