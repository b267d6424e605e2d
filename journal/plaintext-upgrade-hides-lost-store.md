# A new default stream hid a lost store

**Found by.** Two independent testers (models), in the fix that gave [plaintext gateways stream 512](earlier-malformed-records-do-not-qualify-verdict.md).

**How it showed.** A plaintext HTTP gateway of 95175ef4 lost its data directory and was installed again with this release. It appended no `store_lost`, and saved a retried `Idempotency-Key` twice.

**Cause.** A new store detects its predecessor by the entries of its own producer, and stream 512 had none. Toggling `plaintext` after a loss had the same effect.

**Fix.** A new store on either default stream also checks its credential's producer on the other.

**Test.** `CredentialChangeIT.reportsALostStoreThatUsedTheOtherDefaultStream`.

**Cost.** A sealing and a plaintext gateway that share a credential and use streams 1024 and 512 append one `store_lost`, as gateways with default streams did in 95175ef4.
