# An NDJSON array over 256 KiB was cut at byte offsets

**Found by.** An independent tester (a model).

**How it showed.** 300 valid records became two parts under the caller's name.

**Cause.** The entry limit was applied to the line before it was recognized as an array. No oversize value was ever parsed.

**Fix.** An array of objects is split first. An oversize record is parsed, with its tree charged to the memory budget, and its parts are stored under its keys.

**Test.** `BatchParserTest.splitsAnOversizeArrayLineIntoItsElements` and `keepsTheKeyAndIdOfAnOversizeRecord`.

**Cost.** An oversize record is read twice: once to count its tokens.
