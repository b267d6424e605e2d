# A retried `append --new` took the earlier append's receipts

**Found** when [the caller began to state the identity](append-identity-is-stated.md). A `--new` that is killed before it has moved the earlier append, and is retried with `--resume` and equal input, stores nothing and exits with 0.

**Cause.** The receipts file was the only identity, so two appends that share it were told apart only by what the first run had done to the disk.

**Fix.** `--id` now applies to a receipts file too, and is stored in `R.resume-id` before the marker. `--resume` continues only that id, moves another aside, and refuses if the id is left out.
One command, `--resume --id X`, thus starts and retries an append without `--new`. It costs one synced file.

An independent tester (a model) then ran the ids monday, tuesday, monday, and the first fix stored monday twice: it compared only the newest append's id. The backups are now searched too, which lists
the directory, and the one with the id is moved back. The id moves aside first and back last, so an interrupted move is refused instead of repeated.

**Without an id no fix is possible.** A process that is killed before its first write leaves the disk as if it had never run. The same files and arguments then mean "retry the earlier append" as well as "retry the new one".
The input's inode or time cannot decide, because a script may generate its input again for each retry.

**Test.** `ClientCommandsIT.anIdTellsAppendsWithEqualInputAndOneReceiptsFileApart`.
