# One extractor finds the patients, and the stored bytes state the server

## Problem

Independent testers (models) showed six wrong answers of 71dec37a. An event at `/v1/entries`, in a followed file or in a syslog message, and a patient named only in
`entity.query`, gave "0 entries, provably complete". A Bundle of 200 events was stored whole under each of 200 patients. `Patient/17` of two servers had one history.
Only two endpoints parsed anything, and readers parsed nothing, so a key that the writer missed was lost for good.

## Decision

`client.event.EventExtractor` is a function of a record's bytes. `RecordRouter` selects keys with it on every path, and a lookup applies it to each entry that it opens.
So a lookup also finds what 71dec37a, `append --key` or the Java client stored under another key, and no writer has to refuse such an event.

### Where the server goes

A relative reference takes its server from a Bundle or from `fhir_base`. A reader sees neither. These options were argued, and only the last was built:

| Option | Why not |
|---|---|
| The absolute URL as the routing key | One id is then spread over shards and tags, so no index could answer `Patient/17`. Every stored `id_pointer` identity covers the key, so resent records would repeat |
| Both keys | Twice the entries, and the copy under `Patient/17` is still ambiguous |
| The URL as the sealed inner key, with the tag of `Patient/17` | A disclosure proves that the inner key routes to the entry's shard. Plaintext has no inner key |
| Rewrite the references, as a FHIR transaction does | It changes evidence, and breaks a signed event |
| **Keep the key `Patient/17`, and put the unchanged event into a Bundle of one event that states the server** | Chosen. It is standard FHIR, holds the resources that `urn:uuid` references mean, and is read by the same code. An event that needs neither stays bare |

The Bundle's own `id` and `timestamp` are dropped on purpose: a sender that regroups events must produce equal bytes, or the retry is stored twice.

### Wrong guesses

- I first split every record with two events. A pgaudit record of an `INSERT` with two AuditEvents would have been scattered over four entries, at the will of whoever writes the SQL.
  A record that only quotes events stays whole now (`isSplittable`), and a lookup separates its events.
- The first one-event Bundle stated only the event's server. A fuzzer that compares the patients of each split event with those read from its stored bytes found 35,194 differences
  in 269,520 inputs: a referenced Patient took the event's server instead of the Bundle's. After that fix it found 17 in 319,074; those printed had unpaired surrogates in a URL, which now states no server.
- One pattern for "the base of any URL" took `/Fhir/AuditEvent` for a type and an id. Resource URLs and search URLs have separate patterns.
- Without identities from neighbouring records, a retry repeated a record that is malformed only by a Latin-1 name. An id before the first syntax error counts now.

### Earlier parsers

An `Idempotency-Key` row holds a hash of the parser's result, and never expires. Without the old rules, a retry across an upgrade is a 422, or is stored twice if it is accepted; trusting the key
alone would drop a new request that reuses it. So `EarlierPatientKeys` freezes the keys of 71dec37a, and `SingleKeyBatchParser` stays for 0.2.0. The rules of 95175ef4 were flags all over the
parser, and are gone: a retry of a request that it parsed differently from 71dec37a is refused with 422. **The next change to the extractor's keys has the same cost,** until the row hashes the
request instead and stores the number of entries of each record.

Under `id_pointer`, a Bundle that 71dec37a stored whole is recognized and not split. An event in which the extractor finds a further patient is stored under that key when it is resent.
71dec37a kept no row for an AuditEvent's own id, so a resend with neither `Idempotency-Key` nor `id_pointer` is stored once more.

## Cost

One thread of a shared 32-core machine; the range of three runs after warm-up.

| Record | Time |
|---|---|
| pgaudit JSON, 553 bytes | 0.25 to 0.52 µs |
| Text, 1 KB | 0.47 to 0.67 µs |
| AuditEvent, 1 KB | 9 to 14 µs |
| HL7's nine examples, 3 to 11 KB | 25 to 90 µs |
| ATNA message, 1 KB | 32 to 50 µs |
| Bundle of 15,000 events, 15 MB | 138 to 155 ms |
| The slowest of 68 hostile inputs, mostly of 250 to 500 KB: `{"` repeated | 318 ms, one run |

A record without the word `AuditEvent` or `AuditMessage` costs one copy and three substring searches. Otherwise one streaming pass locates the events, and only one event at a time becomes a tree.
Events share the slices of the resources that they refer to, and the result is capped at 64 MiB. An event in a file or syslog message is stored under its source's key too, as before, which adds one entry.

## Open

- Agents are not extracted. `FhirResource` and `AtnaReader` visit them, so a further list in `AuditEvent` suffices.
- An event is still stored once for each patient. `RecordRouter.Part` has one content and all its keys, so a multi-key entry needs no change to the extractor.
- A file or syslog record over 256 KiB is stored in parts with a gap entry before the extractor sees it, even if it is a Bundle of small events.
