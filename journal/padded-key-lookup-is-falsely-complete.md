# A padded key could not be looked up over HTTP

**Found by.** An independent tester (a model).

**How it showed.** `GET /v1/lookup` found nothing for a key with trailing spaces, and said "provably complete".

**Cause.** HTTP removes the white space around a header's value.

**Fix.** `key_pointer` stores the record under the trimmed key too. Refusing it would block an ordinary `CHAR(n)` column, and trimming alone would hide it from `auditlog lookup` with the exact key.

The reverse mistake was a `Routing-Key` header that is not UTF-8, which no command can name. An append with one is now a 400.

**Test.** `BatchParserTest.storesARecordWithAPaddedKeyUnderTheTrimmedKeyToo` and `GatewayLookupIT.refusesARoutingKeyThatIsNotUtf8`.

**Cost.** A record with a padded key is stored twice. One that was saved earlier is found only by `auditlog lookup`.
