# An event with 3,000 patients refused its whole batch

**Found by.** An independent tester (a model).

**How it showed.** The batch got 413 in spite of `on_invalid=save`.

**Cause.** The limits on copies were checked for the whole request, whatever `on_invalid` was.

**Fix.** With `save`, a record whose copies do not fit is stored under its first key. It is reported in `Record-Problems`, and [qualifies lookups](bad-array-element-hides-valid-records.md).

**Test.** `BatchParserTest.savesARecordWithTooManyCopiesUnderItsFirstKey`.

**Cost.** The lookups of its other patients do not find it, and say that records may be missing.
