# A torn JSON record was joined with its successor, without a gap entry

- **Found by:** An independent tester (a model).
- **Symptom:** Half a record and the next one became one entry if records started with `{"time":`.
- **Cause:** Only PostgreSQL's first property name counted as the start of a record.
- **Fix:** A malformed line that starts an object is split before the whole object with which it ends. `{"a":{"b":1}` may be one torn record, and a split would
  make a record of its nested object. Such a line is split only if both objects have the same first property name. An unclosed object gets `record_torn` also if
  it is not split.
- **Test:** `TornRecordsTest`, `FileRecordsIT.reportsATornJsonRecordThatItCannotSplit`.
- **Cost:** Two torn records without a whole successor stay one entry.
