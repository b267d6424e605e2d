# A gateway stalled for good if an entry expired before its receipt was stored

**Found by.** An independent tester (a model).

**How it showed.** A gateway was killed with one entry in flight. All members expired and pruned that range. After its restart it answered 503 to every spooled request of the shard.

**Cause.** The spool sends its entries until it has their receipts, in order. A node without the index of a saved entry can give neither a receipt nor a conflict.

**Fix.** During a stall the spool asks whether the log has taken the first waiting number, and whether any node still knows its index. If none does, it saves the waiting entries under new numbers, with a
`store_lost` gap entry. Dropping them was rejected, since their callers need receipts. The check runs beside the delivery, so an ordinary start waits for nothing.

**Test.** `CredentialChangeIT.continuesIfTheEntriesWithoutAReceiptHaveExpired`.

**Cost.** Those entries are in the log twice, and a stalled queue asks the nodes every 5 s. A lying node that claims to know the index can prolong the stall.
The first version [did not wait for a node that was down](spool-repeats-entry-while-index-holder-is-down.md).
