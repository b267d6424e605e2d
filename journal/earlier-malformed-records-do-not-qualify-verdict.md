# Malformed records of an earlier release did not qualify a lookup's verdict

**Found by.** The developers (models).

**Cause.** Only a notice entry qualified the verdict, and earlier releases appended none. One appended at the upgrade would be outside the time range of their records.

**Fix.** A complete lookup opens every entry anyway. One from a gateway's stream, in plaintext or with seal version 1, now counts as a notice if it starts as a JSON object but does not parse.
That includes the first part of an oversize record.

**Test.** `LookupTest.aGatewaysMalformedRecordWithoutANoticeQualifiesTheVerdict`.

**Well-formed records.** One lacks a key if `key_pointer` selected an unusable value, or if the earlier parser missed a patient reference. The log does not hold the pointer, so such a record
is the same entry as a correct one. Every JSON record of a gateway's stream with seal version 1 therefore qualifies the verdict (`LookupTest.sealedJsonOfAnEarlierGatewayQualifiesTheVerdict`).
Searching the record for the key was not chosen: it is usually stored in another shard than that of the missing key.

**Plaintext.** A plaintext entry has no version, and a current gateway without `key_pointer` appends the same bytes. But every leaf has its stream, and earlier gateways accepted none below 1024.
A plaintext gateway now uses 512 by default, and plaintext JSON from 1024 on qualifies the verdict, except for gap entries
(`LookupTest.aGatewaysRecordWithAnUnusableKeyWithoutANoticeQualifiesTheVerdict`, `GatewaySettingsTest`). The upgrade is then a change of stream, which gateways support already. Not chosen: an entry that announces the release, since
pruning removes it, and a mark in the session nonce, which only the first leaf of a session shows.

**Still open.** A lookup reads one shard, so it does not notice an earlier gateway with no spooled JSON there in the range. And a single entry without an idempotency key skipped the spool, and has the stream of any client:
the same leaf and bytes are a correct entry of `append`. What an earlier spool holds unnumbered, or under a credential that has ended, is delivered on the new stream. Counting all JSON of all streams would leave no plaintext JSON log complete. `anEarlierGatewaysUnspooledEventWithAMissedPatientQualifiesTheVerdict` is expected to fail.

**Cost.** No range with spooled JSON of an earlier gateway is "provably complete", nor one with plaintext JSON of any producer whose stream is 1024 or higher. The scan parses a gateway's plaintext entries, and a torn JSON record of a followed file among them qualifies the verdict too.
