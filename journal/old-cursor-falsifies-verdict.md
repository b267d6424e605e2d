# An earlier release's cursor falsified a lookup's verdict

**Found by** an independent tester (a model). The new gateway accepted it.

**Cause.** Two fixes changed its fields, but not its length.

**Fix.** A cursor has a version, so an old one is refused.

**Test.** `LookupCursorTest`.
