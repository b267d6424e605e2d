# After a recovery from an expired archive, the shard never coded again

An independent tester (a model) found it on real processes.

- **Symptom:** All disks were lost, and the archive's start had expired. The shard restarted, but coding, expiry and changes of the members
  stopped for good.
- **Cause:** A catalog needs the statement of every range since the first. Only the lost catalogs and the expired blocks had the early ones.
- **Fix:** `archive` and `download` keep the statements in `catalog/`, and `recovery import` restores those that the ledger state before the
  newest segment proves. A catalog that starts at a frontier was rejected, since peers of the previous release ask for statements from 0.
- **Test:** `CodedAuditTest.aDownloadedArchiveRestoresTheCatalogThatALedgerStateProves`.
- **Cost:** One statement for each range, which never expires.
- **Limit:** An archive has them only after one `archive` of this release.
