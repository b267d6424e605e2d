# One node's index could omit a lookup's matches

- **Found by:** the project's own review (a model).
- **Symptom:** A lying node left entries out of a default `lookup`.
- **Cause:** The index is not under the Merkle tree, and only one node was asked.
- **Fix:** Without a tag secret, f+1 nodes must confirm that they know no other match (`IndexCheck`). If that many lack the index, the client reads that part of the log. A second tester found that this failed on a pruned log when those nodes had only answered first; the client then waits, up to its timeout, for f+1 that have it.
- **Test:** `LookupTest.oneIndexCannotOmitAMatchOfAPlaintextKey`.
- **Cost:** f+1 connections for each answer of an index, which covers up to a million entries. Those nodes learn the key. A paused one among them [adds 1 s once](paused-node-slows-every-lookup-step.md).

## Archives

| Case | Fix | Test | Cost |
|---|---|---|---|
| A forged index in an archive omitted a match | The default verifies every entry of the range and compares its stored key. `--trust-index` is the earlier behavior | `ArchiveQueryIT.aForgedIndexHidesNoEntry` | Time in proportion to the range, and on S3 its download. The same scan took 8 to 12 s as `--complete --tags-only`, where the index takes 1.4 to 2.2 s, for 10 million entries |
| The default still searched a segment in cold storage through its index, and exited with 0 without the omitted match (a developer (a model), with a forged index on the mock S3 server) | The default requests the restore of every segment in the range and exits with 3, without a verdict | `ArchiveQueryIT.aForgedIndexHidesNoEntryInColdStorage` | The store's fee for those restores. `--trust-index` restores only the matches, and `restore_days = 0` requests none |

## Still open

A header commits to the leaves in index order and to no index of keys. A reader that has not seen a leaf cannot know its key, so an answer needs every leaf of the range, or f+1 nodes.

| Case | Why | Test |
|---|---|---|
| With a tag secret, only the member's own node is asked | Asking other nodes failed, as described below. Reading the range needs entries that every node prunes, so a lookup without `--since` would fail on any pruned log, also if all its matches are held | `LookupTest.indexCannotOmitAMatch`, expected to fail |

### What failed

f+1 nodes confirmed the own node's matches for the tag alone, which found an omitted sealed entry. An independent tester (a model) then learned a tag's key as another member, in 2 of 2 runs.
It appended 128 plaintext entries under each guessed key, and read from the first index of the next confirmation which of them had filled the own node's answer.
A separate pass for the tag would still show that through a gateway's cursors, and through reads of pruned matches. Any member could so identify patients, while the omission needs the reader's own node to lie, so the change was undone.
`LookupTest.onlyTheOwnNodeIsAskedForTheOwnTag` holds that.
