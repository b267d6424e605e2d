# `lookup` searched another key than a non-UTF-8 one

- **Found by:** an independent tester (a model).
- **Symptom:** With a Latin-1 `--key`, `lookup --complete` said "0 entries, provably complete".
- **Cause:** The JVM replaces undecodable bytes of an argument, and only `append` checked for that.
- **Fix:** Both commands parse the key with `KeyArgument`, and exit with 2.
- **Test:** `LookupCommandTest`.
- **Cost:** None.
