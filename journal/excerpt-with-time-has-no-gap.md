# An excerpt was repeated without a gap entry

- **Found by:** An independent tester (a model).
- **Symptom:** A second `grep >> excerpt.log`, and an excerpt of one line without a newline, got no `possible_duplicate`.
- **Cause:** One gap entry stood for all later repetitions in a row, also after its period. A last line was never looked up in the index of records.
- **Fix:** A gap entry covers only the bytes that the file had when it was appended. A last line is indexed like any other record.
- **Test:** `FileRecordsIT.coversEachExcerptWithTheTimeOfItsWrite`.
- **Cost:** An excerpt that grows continuously gets a gap entry at each poll.
