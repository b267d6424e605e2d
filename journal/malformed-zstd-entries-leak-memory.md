# Malformed zstd frames leaked native memory

- **Found by:** an independent tester (a model).
- **Symptom:** `read` and the gateway grew with every such sealed entry.
- **Cause:** `ObjectPool` dropped a context whose action threw, and only `close` frees one.
- **Fix:** The pool closes what it discards.
- **Test:** `ObjectPoolTest`.
- **Cost:** None.
