# A piped rerun with `--plaintext` or another tag secret stored every line twice

- **Found by:** an independent tester (a model).
- **Symptom:** An interrupted `append --receipts -` was run again with `--plaintext`. It exited with 0, and all 10 lines were in the log twice. With a receipts file it is exit code 2.
- **Cause:** The state was found by a file name that covers the stored key, which is the tag, so the checks for those two changes were never reached.
- **Fix:** An unfinished state is also a candidate if its journal starts with the input's first record, whose digest covers the original key. That finds the states of 95175ef4 too.
- **Test:** `PipeStateTest.sealedRerunFindsTheStateOfAPlaintextAppend`.
- **Cost:** An append with receipts on a pipe opens the journal of each interrupted one of its client.
