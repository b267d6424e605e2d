# One node's index could omit a lookup's matches

- **Found by:** the project's own review (a model).
- **Symptom:** A lying node left entries out of a default `lookup`.
- **Cause:** The index is not under the Merkle tree, and only one node was asked.
- **Fix:** Without a tag secret, f+1 nodes must confirm that they know no other match (`IndexCheck`). If that many lack the index, the client reads that part of the log. A second tester found that this failed on a pruned log when those nodes had only answered first; the client then waits, up to its timeout, for f+1 that have it.
- **Test:** `LookupTest.oneIndexCannotOmitAMatchOfAPlaintextKey`.
- **Cost:** f+1 connections for each answer of an index, which covers up to a million entries. Those nodes learn the key.

## Still open

| Case | Options | Test |
|---|---|---|
| With a tag secret, only the member's own node is asked | Any other node would learn the key and its tag | `LookupTest.indexCannotOmitAMatch` |
| An archive has one index | Only reading every entry checks it, which `--complete --tags-only` does: 8 to 12 s instead of 1.4 to 2.2 s for 10 million entries, and a download of the whole range | `ArchiveQueryIT.aForgedIndexHidesNoEntry` |
