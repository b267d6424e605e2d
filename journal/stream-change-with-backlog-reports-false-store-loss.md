# A change of `stream` by 1 with a backlog appended a false `store_lost`

**Found by.** An independent tester (a model).

**How it showed.** With file records spooled, `stream` went from 1024 to 1025. The next HTTP request with a key appended the gap entry.

**Cause.** The HTTP spool took its numbering from producer 1025 while the other spool still delivered its backlog as that producer. The resulting conflict looked like the entries of a lost store.

**Fix.** A queue starts its own numbering only after another spool's queue has released that producer. Each releases its earlier producer before it waits, so two cannot wait for each other.

**Test.** `CredentialChangeIT.reportsNoLossIfOneSpoolTakesOverTheProducerOfTheOthersBacklog`.

**Cost.** After such a change, one spool waits for the other's backlog.
