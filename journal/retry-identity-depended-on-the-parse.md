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

A second tester found that the first fix depended on the order: an event with a stated server, and then without one, was saved twice. The former now also stores a row that only the latter looks up.
A third showed that an event without a server then absorbed the equal events of *every* server. The first server to match it now stores that row too, and so claims it.

Replacing the first row was rejected. The previous release could not read it after a rollback, a retry with other line ends would have become a 422, and the salts
by which a pair recognizes entries derive from it.

**Cost.** One more row, and one more hash of the body, for each keyed request, and two more for an event with an id and a server. The effect on throughput was not measured.

**What remains.** A salt must cover the stored bytes, or one session would encrypt two contents under one key. So *another* store recognizes a retry only if it stores the same bytes.
That tester showed it: an event that one gateway of a pair took alone is saved again if the other gets it in a Bundle with a `fullUrl`, and likewise in the opposite order. One stored form for every event would end that, but would change the
bytes of ordinary events, which a pair on adjacent releases must agree on. `GatewayFailoverIT.standbyRecognizesAnEventThatThePrimaryHasStoredInAnotherForm` is expected to fail.

**Tests.** `AppenderIT.recognizesARetryThatIsParsedDifferently` and `savesAnEventWithAnIdOncePerServerInAnyStoredForm`.
