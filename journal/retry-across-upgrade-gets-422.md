# An identical retry got 422 after an upgrade

**Found by.** An independent tester (a model).

**How it showed.** Release 0.2.0 had saved an NDJSON array line or semicolon CSV under an `Idempotency-Key`. The retry was refused as another request.

**Cause.** The stored hash covers the records and keys that the parser found, and the parser had changed. The new key extraction would have repeated the mistake.

**Fix.** `ParserVersion` keeps the earlier rules. If a request with a stored key is refused, it is parsed under each of them, and a matching hash returns the original receipts. That path appends nothing.

**Test.** `AppenderIT.recognizesTheRetryOfARequestThatAnEarlierParserAccepted`.

**Cost.** A refused request with a stored key is parsed up to three times.
