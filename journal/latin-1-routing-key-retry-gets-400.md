# A retry with a Latin-1 `Routing-Key` got 400 after the upgrade

**Found by.** The developers (models). A 400 says that nothing was appended, although the earlier release had saved the request.

**Cause.** The header was refused before the stored request was looked up.

**Fix.** Such a request gets its receipts if its `Idempotency-Key`, or every record's id, is stored. It appends nothing, and is otherwise still a 400.

**Test.** `AppenderIT.recognizesARetryUnderARoutingKeyThatIsNotUtf8`.

**Cost.** The body is read before the refusal.
