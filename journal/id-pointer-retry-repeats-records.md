# With `id_pointer`, a retry repeated oversize and leading records

**Found by.** An independent tester (a model).

**How it showed.** An identical retry appended again the parts of a 300 KB record with an id, and ten lines without ids.

**Cause.** An oversize record was not parsed for its id, and a missing identity was passed on to each successor.

**Fix.** The parts of an oversize record derive their identity from the whole record. Records before the first id of a batch derive theirs from the record after them.

**Still open:** a retry of a batch without any id repeats all its records. Such a retry is byte for byte the same request as a second batch of equal events, such as a recurring stack trace. Identifying a record by its predecessor's bytes would pass the tester's case, and confirm those events without saving them. That is [the loss that a Boolean id caused](boolean-id-merges-records.md), so the gateway keeps the data.

**Test.** `BatchParserTest.keepsTheKeyAndIdOfAnOversizeRecord` and `identifiesLeadingRecordsByTheFirstId`. `identifiesTheLaterRecordsOfABatchWithoutAnyId` is expected to fail.

**Cost.** An oversize record or malformed array that was saved before the upgrade and is retried after it is saved once more.
