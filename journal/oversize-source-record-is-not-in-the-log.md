# The log had only the hash of a source's oversize record

**Found by.** The project's own limits.

**Cause.** A record over 256 KiB went only to `rejected/` on the gateway's disk, and was dropped if that was full. RELP acknowledged it all the same.

**Fix.** `OversizeRecord` spools sealed parts as it reads them, under a routing key that the notice names. A repeated read or a RELP retry spools no part twice, and the acknowledgement waits for
the parts' receipts. Parts under the source's key were rejected: they would look like records, and one atomic write would bound the length.
The key is [random](oversize-resend-repeats-parts.md): an independent tester (a model) showed that a lost store otherwise appends the parts again under the same key.

**Test.** `FileRecordsIT.savesTheBytesOfAnOversizeRecord`, `GatewaySourcesIT.savesAnOversizeRelpMessageOnceAndKeepsTheSealedPrefixReadable`.

**Cost.** A plain syslog message that a restart interrupts can leave parts that no notice names. The copy in `rejected/` stays, as earlier releases documented it.
