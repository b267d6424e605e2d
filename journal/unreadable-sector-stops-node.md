# One unreadable sector stopped every start

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `EIO` for one page of the open segment or vote file ended each start, without a file name.

**Cause.** Only a failed checksum counted as damage.

**Fix.** `ZeroFillingFile` reads a page that fails twice as zeros, so the checksums decide as for other damage. If no page of the
file is readable, the error names the file and nothing changes.

**Test.** `DiskFaultTest.recoversFromAnUnreadablePage` and `whollyUnreadableFileIsNotDamage`.

**Cost.** None.

**Regression.** A second tester (a model) found that a sealed segment with no readable page was neither counted nor repaired. The scrubber
now reports it, and repair keeps the file: `DiskFaultTest.whollyUnreadableSegmentNeedsRepair`.
