# One member's lookups blocked the others' reads

**Found by** an independent tester (a model). With 1,000 open lookups per node, another member's read timed out.

**Cause.** Each work queue was first in, first out.

**Fix.** Members and auditors take turns in every `WorkQueue`: proofs, pages, retried appends and verifications.

**Test.** `SessionLimitsTest.membersTakeTurnsInAWorkQueue`.
