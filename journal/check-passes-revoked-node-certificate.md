# `check` passed a revoked `node.pem`

**Found by** an independent tester (a model), who restored an old backup of that file after a lost disk. The peers refused the node.

**Cause.** Revocations were only in the ledger, which `check` does not read.

**Fix.** `check` compares the certificate with the revocations that the node has stored beside its genesis file.

**Cost.** None. It misses a revocation if that directory was lost too and not restored.

**Test.** `MemberCommandsTest.checkFailsForACertificateThatAStoredRevocationEnds`.
