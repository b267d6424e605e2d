# An oversize RELP message that was resent after a restart had its parts saved twice

**Found by.** An independent tester (a model), in 2 of 2 runs. Without the restart, the parts were saved once.

**How it showed.** The log had one notice, but two sets of parts. No entry named the second set's key.

**Cause.** The parts were spooled as they arrived, so their routing key could cover only the process, the id and the first part. For the same reason, two different messages that shared
those got one key, and its entries joined to neither.

**Fix.** `RecordBuffers` reads the whole record into an unlinked file first. The store maps the record's id and hash to a random key, durably before the first part. A message that
breaks off now leaves no parts, and a file's record continues under its key after a restart.

**Rejected.** A key that is computed from the content: a lost or restored store would append the parts again under the key that a notice names. The copy in `rejected/` as the buffer: it
is unavailable once that directory is full. Waiting for buffer space: senders with half a message each could block one another for ever.

**Test.** `OversizeMessageIT`, `RecordBuffersTest`.

**Cost.** An oversize record is written to disk once more, unsealed like its copy in `rejected/`, and costs one sync and one row. One that exceeds the buffers (4 GiB by default, and a third of the
free space) is streamed under a new key each time, so its resend leaves unnamed parts. Each attempt has a `record_too_large` gap entry.
