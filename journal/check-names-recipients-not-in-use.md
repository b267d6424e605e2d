# A running gateway sealed for recipients that had been removed

**Found by.** An independent tester (a model).

**How it showed.** After a key rotation, `check --gateway` listed the new recipient, but new entries opened only with the old identity.

**Cause.** The gateway read the sealing directory once, at its start.

**Fix.** `Sealer` follows the recipient files. While none is usable, HTTP appends get 503, and files and syslog wait as a lasting problem. Each read loads the identities again, so the gateway also opens what it sealed for a new recipient.

**Test.** `GatewayLookupIT.followsARotationOfTheSealingKeysWithoutARestart`.

**Cost.** Each read derives the key pairs and unwraps its session keys again.
