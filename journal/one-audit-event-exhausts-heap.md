# One AuditEvent exhausted the gateway's heap

**Found by.** An independent tester (a model).

**How it showed.** A request of 247 KiB ended the gateway with `OutOfMemoryError`.

**Cause.** A `system` of 120 KB was copied into each of 24,000 keys before any length was checked.

**Fix.** An oversize system yields one key, which is then refused, and the collection of keys stops above the entry limit of a request.

**Test.** `FhirPatientsTest.copiesAnOversizeSystemOnlyOnce`.

**Cost.** None.
