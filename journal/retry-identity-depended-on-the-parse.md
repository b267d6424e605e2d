# The identity of a retry depended on how the gateway parsed it

**Found by** an independent tester (a model). An AuditEvent with an id was posted alone, and again in a Bundle with its `fullUrl`. It was saved twice. The same cause had made
retries a 422 or a second entry across two upgrades.

**Cause.** Both identities hashed the extractor's output: an event's id hashed the one-event Bundle that the gateway generates, and an `Idempotency-Key` the routing keys and the split.

**Fix.** A second row holds the identity of what was received.

| Input | Second row |
|---|---|
| A request with a key | The hash of its path, parameters, headers and decoded body, with the positions of the response's receipts. It is read only after the current parse is refused |
| An event with an id | Its own bytes, its server, and the Bundle entries that it refers to (`RecordIdentities`). It is written only if that differs from the stored bytes |
| A part without an id, of a record with one | The record, the part's received bytes, and their count so far |

Replacing the first row was rejected. The previous release could not read it after a rollback, a retry with other line ends would have become a 422, and the salts
by which a pair recognizes entries derive from it.

**Cost.** One more row, and one more hash of the body, for each keyed request. The effect on throughput was not measured.

**What remains.** A salt must cover the stored bytes, or one session would encrypt two contents under one key. So *another* store recognizes a retry only if it stores the same bytes.

**Tests.** `AppenderIT.recognizesARetryThatIsParsedDifferently` and `savesAnEventWithAnIdOncePerServerInAnyStoredForm`.
