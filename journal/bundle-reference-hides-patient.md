# A Bundle's own Patient gave no key

**Found by.** An independent tester (a model).

**How it showed.** An AuditEvent that referred to the Patient by its `urn:uuid:` was not found under `Patient/17`.

**Cause.** Every Patient resource counted as contained, and the id of a contained resource is local.

**Fix.** A Patient outside `contained` gives `Patient/ID` and its `fullUrl`.

**Test.** A row of `FhirPatientsTest.findsEveryPatient`.

**Cost.** Such Bundles are stored under more keys.
