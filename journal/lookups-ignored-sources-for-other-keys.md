# A lookup of a record number ignored the sources without keys

**Found by.** It was a known limit.

**How it showed.** Beside a database's log, the lookup of `Patient/17` was incomplete, but that of `mrn-17` was complete.

**Cause.** Nothing told a source's name from another patient's record number when the limit was set. Sealed entries have declared that since.

**Fix.** A record that a sealing gateway declared as a source's is an `unkeyed` omission for every key, unless the lookup shows that the
key is itself a source's name.

**Test.** `EventSearchTest.aDeclaredSourceMayLackAnyKeyButAnotherSourcesName`.

**Cost.** Such lookups now need `--exclude-source` for a complete verdict, as those of patients do.

**Open.** The index skips another patient's event whose free text has the key, which `--scan` reports
(`IndexedLookupIT.reportsAPatientInTheFreeTextOfAnotherPatientsEvent`). A writer could leave an event undeclared if its text has another
`Patient/ID`, but cannot recognize a record number there. That was not built.
