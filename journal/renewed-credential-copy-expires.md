# The gateway's copy of its credential missed a renewal

**Found by.** An independent tester (a model).

**How it showed.** After a renewal without a restart, a later change of `client` found the copy expired, and could not deliver as the earlier producer.

**Cause.** The credential was copied only at the start.

**Fix.** `CertificateReloader` updates the copy when the certificate changes.

**Test.** `GatewayStoreIT.copiesARenewedCredential`.

**Cost.** None.
