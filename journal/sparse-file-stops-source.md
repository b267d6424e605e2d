# One sparse file stopped its source

- **Found by:** An independent tester (a model).
- **Symptom:** After a line with 100,000 bytes between holes, no record of any file was saved, while `/ready` and `check` passed.
- **Cause:** All parts of a record enter the spool in one write, which waited for more room than exists.
- **Fix:** A record with over 512 parts is not split: it is one entry, or an oversize record. A batch then always fits the smallest spool.
- **Monitoring:** A poll that has taken over 30 s is a lasting problem, whatever blocks it.
- **Test:** `FileRecordsIT.keepsARecordWithManyHolesInOnePiece`.
- **Cost:** The parts of such a record over 256 KiB are only in `rejected/`.
