# Python rejected a saved Bundle with a resource that no event refers to

**Found by** an independent tester (a model). `append_bundle` of a search result with an OperationOutcome raised `VerificationError` at every retry.

**Cause.** The gateway stores such a resource inside its Bundle entry, and the check unwrapped entries only inside a Bundle.

**Fix.** The check unwraps a stored entry, unless it holds an event: a lying gateway could hide one from lookups that way. It costs another parse of entries that differ from their record.

**Test.** `test_accepts_only_an_unreferenced_resource_inside_its_bundle_entry` in `python/tests/test_coverage.py`.
