# With `id_pointer`, a retry repeated oversize and leading records

**Found by.** An independent tester (a model).

**How it showed.** An identical retry appended again the parts of a 300 KB record with an id, and ten lines without ids.

**Cause.** An oversize record was not parsed for its id, and a missing identity was passed on to each successor.

**Fix.** The parts of an oversize record derive their identity from the whole record. Records before the first id of a batch derive theirs from the record after them.

**A batch without any id** is byte for byte the same request as a second batch of equal events, such as a recurring stack trace. But the gateway knows whether it has answered the first with 200.
`UnansweredRequests` stores a random identity for each such batch, and deletes it durably before the 200. An equal batch takes over an identity that is stored and not in use. A retry after a 503 or a crash
thus repeats nothing, and each 200 still has entries of its own.

**Still open, with no possible fix:** a retry after a 200 that was lost on its way. The gateway receives and sends the same bytes as for two equal batches that were both confirmed, so it must treat both alike.
The documents of 95175ef4 promised to recognize each record but the first by its predecessor, which that release did not do. It would confirm the second batch without saving it, which is
[the loss that a Boolean id caused](boolean-id-merges-records.md), so the gateway keeps the data. The tester's script retries after a 200, and still fails.

**Test.** `BatchParserTest.keepsTheKeyAndIdOfAnOversizeRecord` and `identifiesLeadingRecordsByTheFirstId`; `AppenderIT.savesABatchWithoutIdsOnceForEachSuccess`. `savesABatchWithoutIdsOnceIfItsResponseIsLost` is expected to fail.

**Cost.** An oversize record or malformed array that was saved before the upgrade and is retried after it is saved once more. A batch without ids costs one more sync. If its sender gives up after a 503, the next equal batch gets the earlier entries.
