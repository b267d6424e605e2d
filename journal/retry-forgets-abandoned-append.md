# A retry forgot the abandoned append

- **Found by:** an independent tester (a model).
- **Symptom:** A run that replaced an interrupted append exited with 3. Its retry stored the old lines again.
- **Cause:** A run that found no marker deleted `R.resume-abandoned`, and the failed run had not written its marker yet.
- **Fix:** An abandoned journal is added to that file before its marker is deleted, and only a complete, non-empty append deletes the file. So it also covers several abandoned appends in a row.
- **Test:** `ClientCommandsIT.aPipeStopsAtALateRepetitionOfTheAppendThatItReplaces`.
- **Cost:** A copy of 8 bytes per abandoned line.
