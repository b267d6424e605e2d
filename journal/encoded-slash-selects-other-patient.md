# An encoded slash stored an event under another patient

**Found by.** An independent tester (a model).

**How it showed.** An AuditEvent with the reference `Patient/12%2F345` was returned by the lookup of `Patient/12`, and not by that of `Patient/12/345`.

**Cause.** `FhirPatients.parseLiteralKeys` decodes the whole path before it selects the id, so the decoded slash ends the id.

**Fix.** The id is selected first, and decoded afterwards.

**Test.** `BatchParserTest.doesNotTruncateAPatientIdAtAnEncodedSlash`.
