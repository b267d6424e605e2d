# One malformed element hid every valid record of an array

**Found by.** An independent tester (a model).

**How it showed.** With `on_invalid=save`, the whole array became one entry under the caller's name. Each patient's lookup found nothing, and said "provably complete".

**Cause.** After a parse error the body was split at newlines only. Nothing in the log told a lookup that a key was missing.

**Fix.** `MalformedJsonSplitter` delimits the elements by brackets and quotes, also in an NDJSON line, and each is parsed by itself.

A record whose keys cannot be extracted may belong to any patient, and so to any shard. The same atomic write therefore adds an `UnkeyedNotice` for every shard, and a scan that meets one is not complete. Refusing the batch was rejected, because a shipper then discards it or blocks.

**Test.** `BatchParserTest.keepsTheKeysOfTheValidElementsOfAMalformedArray` and `GatewayLookupIT.aRecordSavedWithoutItsKeyQualifiesTheVerdictOfEveryShard`.

**Cost.** Such a batch needs every shard. The notice qualifies every complete lookup of its period for good, and shows other members that a record was invalid. Records that were saved before this change have no notice.
