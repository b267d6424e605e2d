# An oversize RELP message that is resent after a restart has its parts saved twice

**Open.** No fix was built.

**Found by.** An independent tester (a model), in 2 of 2 runs. Without the restart, the parts are saved once.

**How it showed.** The log had one notice, but two sets of parts. No entry names the second set's key.

**Cause.** The parts' routing key, from which their idempotency keys derive, covers `OversizeRecord.PROCESS_ID`. The hash that identifies the message as a repetition is known only
after its parts are spooled.

**A second bug,** found by reading that code: the key covers only the id and the first part. Within one process, two different messages that share both get one key, and its entries join to
neither message. No byte is lost, and each notice's length and SHA-256 show the mismatch.

**Options, none tried.**

- An id that is stored in the database: a restored copy has the same id but not the later idempotency keys, so it would append the parts again under the key that a notice names.
- Storing each message's key after its last part: this survives a restore, but extends the second bug across restarts.
- Computing the key from the whole message fixes both. The message must then be buffered on disk, sealed and within a bound, before its first part is spooled.

**Test.** `OversizeMessageIT.savesThePartsOnceThroughARestart` and `separatesMessagesWithTheSameIdAndFirstPart`, both expected failures.
