# Malformed records of an earlier release did not qualify a lookup's verdict

**Found by.** The developers (models).

**Cause.** Only a notice entry qualified the verdict, and earlier releases appended none. One appended at the upgrade would be outside the time range of their records.

**Fix.** A complete lookup opens every entry anyway. One from a gateway's stream, in plaintext or with seal version 1, now counts as a notice if it starts as a JSON object but does not parse.
That includes the first part of an oversize record.

**Test.** `LookupTest.aGatewaysMalformedRecordWithoutANoticeQualifiesTheVerdict`.

**Still open.** A well-formed record lacks a key if `key_pointer` selected an unusable value, or if the earlier parser missed a patient reference. The log does not hold the pointer, so the first is the same
entry as a correct one. Qualifying every range with an earlier gateway's entries would cover both, and would leave no lookup of existing history complete.
`aGatewaysRecordWithAnUnusableKeyWithoutANoticeQualifiesTheVerdict` is expected to fail.

**Cost.** The scan parses those entries. A torn JSON record of a followed file qualifies the verdict too, unless the current release sealed it.
