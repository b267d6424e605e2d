# A second writer's equal records count as a copy

**Found** while [the identity of a file's records](file-record-identity.md) was designed. If all of `b.log` equals the start of `a.log`, and has timestamps, its records are not saved. The log gets `assumed_duplicate`.

**Still open.** The proposed fix is to inherit only after a rotation, and otherwise to save with `possible_duplicate`. It was not built, because it brings back
[the growing copy that was saved twice](growing-copy-saved-twice.md), and would repeat a whole file at each `rsync`.

No rule can satisfy both cases. Two writers that log the same lines in one second, and `tail -f a.log > b.log`, leave the same names, bytes, creation times and inotify events. The gateway already uses the
one later sign: a file that diverges is read again from its start. What is left is a choice between two errors, each with a gap entry. Only the operator knows whether the pattern matches copies.

**Test.** `AmbiguousFilesIT.savesTheEqualRecordsOfASecondWriter` is expected to fail.
