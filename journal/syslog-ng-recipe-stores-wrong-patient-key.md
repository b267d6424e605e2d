# The syslog-ng recipe stored valid lines under a wrong key

**Found by.** An independent tester (a model). A byte order mark, deep nesting, a 20-digit id or an AuditEvent gave "0 entries, provably complete".

**Cause.** syslog-ng's JSON parser selected the key.

**Fix.** See [syslog-ng-recipe-loses-patient-key.md](syslog-ng-recipe-loses-patient-key.md).

**Test.** `BatchParserTest.selectsTheKeysOfAWrappedLineOrReportsItAsUnkeyed`.

**Cost.** The gateway parses each line a second time.
