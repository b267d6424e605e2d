# Syslog senders with long subjects shared a routing key

**Found by.** A lead of an independent tester (a model).

**How it showed.** Two subjects that differed only after 256 bytes gave one key, so no entry showed its sender. A cut inside a character gave a key that is not UTF-8, which `lookup` refuses.

**Cause.** The gateway truncated the subject to the key limit.

**Fix.** Such a subject's key is its SHA-256. Refusing the sender was rejected, since that would lose its messages.

**Test.** `SyslogConnectionTest`.

**Cost.** The key of such a sender changes at the upgrade.
