# A UTF-16 file was split inside its code units

- **Found by:** An independent tester (a model).
- **Symptom:** Three lines became four garbled entries, with no gap entry or lasting problem.
- **Cause:** Followed files had their own list of refused formats, with only compressed ones.
- **Fix:** They use the check of `append` and HTTP batches, on the bytes before the first hole, whenever the file has unread bytes.
- **Test:** `TornRecordsTest.refusesAWideEncodingButNoHole`.
- **Cost:** Such a file is a lasting problem until it is converted or excluded.
