# A replaced snapshot put half a line into the log

- **Found by:** An independent tester (a model).
- **Symptom:** A snapshot ended inside a line, and a longer one replaced it. After the newline timeout the log got `patient-17` beside the real `patient-1719`.
- **Cause:** Only a file without own records could have its last line overtaken by another file.
- **Fix:** A last line is compared with every file that shares its records, in either direction, also after a removed start. It waits while an open file
  continues it and has not been read that far. If its replacement has saved it but shares too little to count as a copy, there is an `assumed_duplicate`.
- **Test:** `FileRecordsIT.savesNoFragmentOfAReplacedSnapshot`.
- **Cost:** If the longer file is truncated or closed before the timeout, the bytes cannot be compared, and the line is saved with `possible_duplicate`.
