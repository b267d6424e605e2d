# A database user forged an access, or erased its own statement

**Found by.** Independent testers (models), with PostgreSQL's `stderr`, `csvlog` and `jsonlog`.

**How it showed.** An AuditEvent sent as an SQL statement became a row of a patient's accounting. A statement whose string literals looked
like the start and the end of a Bundle was split, and the SQL between them was dropped with the Bundle's own elements.

**Cause.** The extractor found events at any depth, and then guessed from the surrounding text whether they were wrapped or quoted. Each
caller had to remember that guess (`isSplittable`). No rule on content tells a shipper's `{"message":EVENT}` from PostgreSQL's
`{"statement":EVENT}`.

**Fix.** An event is the whole record, the text after a syslog header, the value at a declared pointer, or an entry of a Bundle that is one
of those (`RecordFraming`). The first pass does not look into JSON strings, so no text in a field changes a record's events. Everything else
is in `Extraction.mentions`, which only produces omissions. Readers apply the same rule, so stored forgeries are no matches either.

- PostgreSQL starts each further line of a statement with a tab, so a single line that starts with one is a mention.
- Padding could make one part of an oversize record a whole event. An entry under a reserved key is no event, and HTTP cuts such a part again.
- Readers do not know `record_pointer`, so the stored record states it (`DeclaredEnvelope`). Storing the bare event and its envelope apart
  was rejected: the envelope is a record without patient keys, and would make every lookup incomplete. For the same reason each event of a
  split syslog message now keeps the header.
- `EarlierEventExtractor` keeps the previous rules, only to recognize the retry of a request with an idempotency key or `id_pointer`.

**Tests.** `EventSearchTest.aMentionIsAnOmissionAndNoMatch` and `aPartOfAnOversizeRecordIsNoEvent`, `EventPropertyTest`, and
`BatchParserTest.keepsTheBytesOfARecordThatQuotesEvents`, `routesAWrappedEventOnlyWithARecordPointer` and `noPartOfAnOversizeRecordIsAnEvent`.

**Cost.** Events inside other JSON need `record_pointer`, and those that are already stored are omissions. A forgery that 4850d3b2 split off
its record is stored as a bare event, which no reader can recognize. That 4850d3b2 stored a record under `record_pointer` is not in its bytes, so
such events are omissions too.

## What the first fix missed

An independent tester (a model) broke it in three ways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failed login forged an event in PostgreSQL's `stderr` | The user and database names in `log_line_prefix` get no tab after a newline | `TextLogGuard` indents an event in a file that starts like a text log. A setting alone was rejected: off by default it hides every file of events, and on by default it fixes nothing | `PatientKeysIT.aLineOfATextLogIsAnEventOnlyIfItsSourceSaysSo` |
| One patient's lookup showed another's event | Each split event kept the envelope, in which the shipper had repeated the line | A repetition is replaced too. An envelope with any other mention becomes a separate record | `EventExtractorTest.noEventOfASplitEnvelopeShowsAnother` |
| rsyslog's file of RFC 5424 messages had no events | Its tag has no colon | The colon is optional after a host, which may not be a log level | `EventExtractorTest.keepsEnvelopeOfOneEvent` |

A file of events that starts with other text now needs `has_events = true`. A text log that a shipper posts over HTTP has no start to
examine, so a whole line of it is still an event.
