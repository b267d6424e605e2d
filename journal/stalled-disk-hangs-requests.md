# A stalled disk hung appends while `/ready` said ok

**Found by.** An independent tester (a model).

**How it showed.** With a frozen file system, appends had no response after six times their timeout.

**Cause.** The timeout started only once the spool had synced, and only durable entries counted as stalled.

**Fix.** One deadline covers the disk and the receipts. `Database` times each write and sync; after 10 s `/ready` fails and appends are refused.

**Test.** `AppenderIT.timesOutAndBoundsItsQueueWhileASyncIsBlocked`.

**Cost.** None measured.
