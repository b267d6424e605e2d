# With `id_pointer`, a retry repeated oversize and leading records

**Found by.** An independent tester (a model).

**How it showed.** An identical retry appended again the parts of a 300 KB record with an id, and ten lines without ids.

**Cause.** An oversize record was not parsed for its id, and a missing identity was passed on to each successor.

**Fix.** The parts of an oversize record derive their identity from the whole record. Records before the first id of a batch derive theirs from the record after them.

**A batch without any id** is byte for byte the same request as a second batch of equal events, such as a recurring stack trace. But the gateway knows whether it has answered the first with 200.
`UnansweredRequests` gives each such batch a random identity, and keeps it if the request fails. An equal batch takes over a kept identity. A retry after a 503 thus repeats nothing, and each 200 still has entries
of its own.

The first version stored those identities, to cover a crash too. An independent tester (a model) suspected a loss, and a test confirmed it: a restored store offered an identity again after its 200, so two confirmed
batches shared one entry (`GatewayStoreIT.givesAnEqualBatchWithoutIdsItsOwnEntryAfterARestore`). That 200 leaves no trace in the log, so a restore cannot be told from a restart. They are now only in memory.

**Still open, with no possible fix:** a retry after a restart, or after a 200 that was lost on its way. The gateway receives and sends the same bytes as for two equal batches that were both confirmed, so it must treat both alike.
The documents of 95175ef4 promised to recognize each record but the first by its predecessor, which that release did not do. It would confirm the second batch without saving it, which is
[the loss that a Boolean id caused](boolean-id-merges-records.md), so the gateway keeps the data. The tester's script retries after a 200, and still fails.

No rule passes that script and saves each confirmed batch. The script expects 200 twice, with the same indexes for all records but the first. A caller with two distinct equal batches sends the same bytes, so it gets
those answers too, and all but one of its second batch's records are confirmed without being saved. The other rules that were considered:

| Rule | Why not |
|---|---|
| Merge, with an `assumed_duplicate` gap entry | It passes the script, but a lookup of the second event's time finds nothing. A repeated record loses nothing |
| Refuse a batch without ids, or its repetition | It fails the script, and `on_invalid=save` exists for senders that discard a refused batch or block on it. A caller that can handle a refusal has `on_invalid=refuse` |
| After a restart, keep the identity if the log does not have the batch yet | It is safe, since no 200 precedes the receipts. But nodes that hold the batch commit it as soon as they have a quorum, before the gateway can ask. Not built |

**Test.** `BatchParserTest.keepsTheKeyAndIdOfAnOversizeRecord` and `identifiesLeadingRecordsByTheFirstId`; `AppenderIT.savesABatchWithoutIdsOnceForEachSuccess`. `savesABatchWithoutIdsOnceIfItsResponseIsLost` and
`GatewayStoreIT.savesABatchWithoutIdsOnceIfTheGatewayRestartsBeforeItsRetry` are expected to fail.

**Cost.** An oversize record or malformed array that was saved before the upgrade and is retried after it is saved once more. If the sender of a batch without ids gives up after a 503, the next equal batch gets the earlier entries.
