# A reused idempotency key with other routing keys got 200

**Found by.** An independent tester (a model).

**How it showed.** A batch was sent again under its `Idempotency-Key`, now with a `key_pointer` to an array, or with `record_pointer`. It got 200 instead of 422, and was not stored under the new keys. Their lookup said "0 entries, provably complete".

**Cause.** After a refusal, `Appender.appendOrReplay` compares the request under the rules of release 0.2.0, even if a later release stored it. Those rules select none of these keys, so the hash matches.

**Fix.** Those rules match only the hash that 0.2.0 stored, and a request with `record_pointer` is compared only under the current rules.

**Test.** `AppenderIT.refusesAReusedIdempotencyKeyWithOtherRoutingKeys`.
