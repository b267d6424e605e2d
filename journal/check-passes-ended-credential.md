# `check --gateway` passed a credential that a configuration had ended

**Found by** an independent tester (a model). After a revocation by configuration, or an admin key rotation, `check` exited with 0.

**Cause.** Nodes that reject a certificate looked like nodes that are down, which is only a warning. After a rotation, reads still worked.

**Fix.** The check fails if `f + 1` nodes reject the certificate. For the rotation, see [ended-credential-still-reads.md](ended-credential-still-reads.md).

**Test.** `StatusQueryTest.revocationByAConfigurationIsNotAnOutage`. It calls the new query, so only the original case shows the old behavior.
