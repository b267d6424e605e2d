# Recognizing logrotate's renamecopy

## Problem

`renamecopy` renames NAME to NAME.tmp, copies that to NAME.1 and deletes it. Nothing is truncated, so the rule of [file-record-identity.md](file-record-identity.md) saved the copy's lines again
unless they had timestamps. 71dec37a repeated none, because it guessed from equal bytes.

## Decision

The deletion of NAME.tmp states a rotation, as a truncation does. The original is still open, so `/proc/self/fd` shows its last name and the time of its deletion, even if no scan saw the temporary name.
One copy with a rotated name inherits, if it was written before the deletion and all its bytes equal the original's. It waits until the original's records are in the spool.

| Option, argued and not built | Why not |
|---|---|
| Inherit from any file that is gone | After a downtime, two rotations by `create` with `delaycompress` leave the same names, and equal new records would be dropped |
| Require that a scan saw NAME.tmp | A small file has that name for less than one poll |
| Pair inotify's move events | More state, lost at an overflow, and no help during a downtime either |
| After a downtime, a copy that is younger than the new NAME | That holds only with `create`, and also for the copy of a later file that the gateway never saw |

So a `renamecopy` during a downtime still repeats lines without a timestamp, with `possible_duplicate`. `LogrotateIT` failed before the change, and passes with four `renamecopy` configurations.

## Short holes

After `copytruncate`, a writer without `O_APPEND` leaves a hole as long as the old file, and one under 64 bytes was saved as data. That hole is always at offset 0, so zero bytes there are a hole at any length.
The first test of it timed out for another reason: a short hole and a zero byte beside a newline looked like UTF-16. A file that starts with four zero bytes is no longer checked for an encoding.
