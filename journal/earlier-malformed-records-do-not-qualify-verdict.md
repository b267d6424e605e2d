# Malformed records of an earlier release did not qualify a lookup's verdict

**Found by.** The developers (models).

**Cause.** Only a notice entry qualified the verdict, and earlier releases appended none. One appended at the upgrade would be outside the time range of their records.

**Fix.** A complete lookup opens every entry anyway. One from a gateway's stream, in plaintext or with seal version 1, now counts as a notice if it starts as a JSON object but does not parse.
That includes the first part of an oversize record.

**Test.** `LookupTest.aGatewaysMalformedRecordWithoutANoticeQualifiesTheVerdict`.

**Well-formed records.** One lacks a key if `key_pointer` selected an unusable value, or if the earlier parser missed a patient reference. The log does not hold the pointer, so such a record
is the same entry as a correct one. Every JSON record of a gateway's stream with seal version 1 therefore qualifies the verdict (`LookupTest.sealedJsonOfAnEarlierGatewayQualifiesTheVerdict`).
Searching the record for the key was not chosen: it is usually stored in another shard than that of the missing key.

**Still open.** A plaintext entry does not show its release: a current gateway without `key_pointer` appends the same bytes, and its log must be complete.
`aGatewaysRecordWithAnUnusableKeyWithoutANoticeQualifiesTheVerdict` is expected to fail. A lookup also reads only one shard, so it does not notice an earlier gateway with no such record there in the range.

**Cost.** No range with sealed JSON of an earlier gateway is "provably complete". The scan parses a gateway's plaintext entries, and a torn JSON record of a followed file among them qualifies the verdict too.
