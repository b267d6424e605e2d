# One false page exhausted a reader's heap

- **Found by:** an independent tester (a model).
- **Symptom:** 33 MiB of one-byte entries ended `read` with `OutOfMemoryError`.
- **Cause:** The decoder bounded the entries of a run, but not those of a page.
- **Fix:** It stops at 32,768, the most that an honest page has, and the reader leaves that node.
- **Test:** `ReadTest.oversizedPageIsRejectedWhileItIsDecoded`.
- **Cost:** None.
