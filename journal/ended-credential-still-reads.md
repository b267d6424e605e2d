# An ended credential still read

**Found by** an independent tester (a model). After an admin key rotation, an old credential read and opened a new entry.

**Cause.** Reads depended only on the TLS certificate, which the admin key does not sign.

**Fix.** The certificate names its admin key in a non-critical extension, which `renew` keeps, and nodes deny a retired key like a revoked client. For older certificates,
which name none, see [upgrade-ends-valid-credentials.md](upgrade-ends-valid-credentials.md). Revoking the issued numbers in the proposal
was rejected: their record may be incomplete.

**Test.** `ClientServiceTest.adminKeyRotationEndsOnlyTheEarlierCredentials`.
