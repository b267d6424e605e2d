# A preallocated file was reported as a lasting problem

- **Found by:** An independent tester (a model).
- **Symptom:** `check --gateway` failed with "no record ends within 262144 bytes", although every record was saved.
- **Cause:** The zero bytes at the end counted as an oversize or incomplete record. Fewer than 64 of them were also saved as an entry.
- **Fix:** Both problems are computed without the trailing zero bytes, and a last record that has no other bytes yields no entry.
- **Test:** `FileRecordsIT.takesPreallocatedBytesForNoRecordAndNoProblem`.
- **Cost:** Up to 256 KiB of an unterminated record are read twice.
