# A short input deleted the resume files of a pipe

- **Found by:** an independent tester (a model).
- **Symptom:** With receipts on a pipe, a resumed run whose producer failed made the next run store the submitted lines again.
- **Cause:** Every mismatch deleted the resume files.
- **Fix:** An input that ends before the submitted lines do, also inside a line, is refused and keeps them.
- **Test:** `ClientCommandsIT.inputThatEndsEarlyKeepsTheResumeFilesOfAPipe`.
- **Cost:** A new piped input that is a proper prefix of an interrupted one is refused until the named marker is deleted.
