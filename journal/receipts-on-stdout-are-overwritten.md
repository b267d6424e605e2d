# Receipts on standard output were overwritten

- **Found by:** an independent tester (a model).
- **Symptom:** `append --receipts - F > out 2>&1` exited with 0, and its summary replaced the first receipt. With a socket as standard output it failed.
- **Cause:** The command opened `/dev/stdout` by path. Linux then creates a second file offset, so descriptor 1 stayed at the start of the file.
- **Fix:** `InheritedOutput` writes to the inherited descriptor itself: for `-`, for `/dev/fd/N`, and for any path that names the same file as standard output or error. A regular file behind it is synced before the resume files are deleted.
- **Test:** `ClientCommandsIT.receiptsShareAnInheritedDescriptor`.
- **Cost:** One sync if the output is a regular file.
