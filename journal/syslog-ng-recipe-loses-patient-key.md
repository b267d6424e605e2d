# The syslog-ng recipe split long lines and dropped their patient

**Found by.** An independent tester (a model). `lookup --complete` found nothing for a line of 70 KB, or one with an array of patients.

**Cause.** syslog-ng split lines at 64 KiB, and passed the key through a string template.

**Fix.** The recipe takes lines of up to 1 MiB. With `record_pointer`, the gateway parses the wrapped line and selects the keys itself. A line that it
cannot parse qualifies the verdict of a complete lookup.

**Test.** `BatchParserTest.selectsTheKeysOfAWrappedLineOrReportsItAsUnkeyed`,
`ShipperRecipesIT.syslogNgSavesEachLineOnceThroughRotationsAndALostState`.

**Cost.** Records no longer have their own `patient` field.
