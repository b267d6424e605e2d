# A CSV file with torn records before and after an upgrade was saved again

- **Found by:** An independent tester (a model).
- **Symptom:** A false `file_rewritten`, and 99 records saved twice.
- **Cause:** The fix of intact-record-split-into-entries.md compared all later records with the earlier boundaries once one fingerprint had them.
- **Fix:** The earlier boundaries apply to one record at a time. The search for the original of a copy tries them too; without that, the script saved a copy
  of 201 records again.
- **Test:** `FileRecordsIT.acceptsFingerprintsOfTheSingleLinesOfATornCsvRecord`.
- **Cost:** None.
