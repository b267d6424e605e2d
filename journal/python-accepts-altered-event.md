# Python confirmed an event that the gateway had altered

An independent tester (a model) found it with a proxy that stood for a lying gateway.

- **Symptom:** The proxy repeated `recorded` and `agent`, with false values first. `append_record` returned, and the lookup of the event's day was empty and complete.
- **Cause:** The package compared parsed JSON, and its parser keeps the last of two values, while the log's readers take the first or both. Escaped names, UTF-16 and an object that imitated the package's own form of a decimal passed in the same way.
- **Fix:** The gateway keeps the bytes of every resource, so the package compares their exact text. It parses only the Bundle around them, and does not look into an object that repeats a name. A strict parser alone would have stopped only the first of these alterations.
- **Test:** `test_rejects_an_event_that_only_parses_like_the_record`.
- **Cost:** A Bundle whose own framing repeats a name is saved, but raises `VerificationError`.
