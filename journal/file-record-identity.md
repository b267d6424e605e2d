# What makes two records of followed files one

## Problem

Three detectors guessed from content whether a file was a copy: `CopyDetector` (two records and 64 bytes, header lines, shifted prefixes), `ExcerptDetector` (a time, or half of the lines) and their
stored `Fingerprints`. An independent tester (a model) showed both errors. `tuesday.log` began with the three lines of `monday.log`, and lost them. Oracle's session files share a banner, and got false
`possible_duplicate` gap entries. MySQL writes its comma with the next record, so each record before a pause was saved twice.

## The rule

A record is one write to a file. A file continues at another's position only if it starts with the same bytes **and** something states that they are the same records: a truncation of the file after which it is
named (`copytruncate`), or a timestamp in the record. One index row per record, named by the hash of the record and the hash of its file up to there, answers "starts with the same bytes" in one look-up per batch.

| Option | Why not |
|---|---|
| Inodes only | `copytruncate`, rsync and a move to another disk would repeat everything |
| A record with a timestamp is its bytes, in any file | Drops real records: two Oracle sessions of one second share the line with their time |
| A timestamp anywhere in the prefix identifies all later records | A dated constant banner would drop the equal lines after it. Only the records up to the last timestamp are inherited |
| A time of day or any ten-digit number as a timestamp, as before | The first recurs daily, and a practitioner's NPI is the second |
| A rotated name and a later birth time, without a truncation | `ward.log` and `ward-2.log` may be two writers. The wait of 10 s for the truncation costs only latency |
| Wait a few seconds before a file counts as a copy | The result depends on timing. Instead the inheritance is provisional: a copy that diverges is read again from its start |

The same rule covers a rewrite in place, where the unchanged prefix used to be kept without evidence. A size sample below the read position now shows a truncation even if equal bytes are back by the next poll.
MySQL was no question of identity: in an array, the comma is a separator like the newline.

## What got worse

- A file whose start is removed (`tail` and `mv`) is saved again, with `possible_duplicate` if it has timestamps. So is a file without timestamps after a power loss, with `file_rewritten`.
- A snapshot that ends inside a line leaves that fragment, with `record_torn`. The rules that suppressed it were 70 lines.
- An excerpt is reported only if the file starts with it.

## Measurements

32 sources, 8 logrotate configurations, 12 rotations 2 to 4 s apart, 3 of them while the gateway was killed, about 1,100 lines each (unique, all equal, or equal within a second). One run:

| Rotation | Repeated | Missing |
|---|---|---|
| `create` or `copytruncate`, also with `delaycompress` | 0 | 0 |
| `compress` without `delaycompress` | 0 | 18 to 50, with gap entries: the gateway reads no compressed file |
| `copytruncate` with `dateext` | 0, but 400 and 403 where all lines were equal | 0, but 1 that an unlocked writer put between the copy and the truncation |

The likely cause of the 400 is a file that was refilled identically during the downtime, so that its copy still waited when the next rotation came 3 s later, and took that truncation for its own.
`attributesATruncationToTheLongerOfTwoCopies` repeats that order of events, and a copy that is too short now yields to a longer one.

200,000 records of 290 bytes took 8.2, 6.2 and 6.2 s to spool and 21.5, 17.8 and 19.4 s of processor time; 71dec37a took 10.8, 6.6 and 5.1 s, and 19.9, 18.8 and 14.6 s. The runs alternated, with cold
JVMs on 4 shared cores of a machine with a load of about 60.

Wrong guess: that size samples always see a truncation. `LogrotateIT` first refilled each file with the same lines a few milliseconds after `copytruncate` and `compress`, and lost them in one of two runs, with a
`not_watching` gap entry. Nothing tells that from growth, so it is a documented limit, and the test waits for the gateway to see each truncation.

## An independent test

Another model tried 23 other cases.

| Find | Result |
|---|---|
| `ward-2.log` of a second writer took the truncation of `ward.log`, and lost its equal lines | Any insertion counted as a rotated name. Before an extension, only `.N` and a date do now, and a copy must have had its last write before the truncation was seen |
| A date of birth at `T00:00:00` counted as a timestamp | Midnight does not. Another date in a record still does, which is a documented limit |
| `renamecopy`, and the stack trace at the end of an rsync snapshot, were repeated silently | They get `possible_duplicate`. Inheriting from a deleted file was rejected: after a downtime, `create` with `compress` leaves the same names and times |

## Two limits, checked

**A record that is appended, truncated away and overwritten between two size samples.** inotify merges equal consecutive events and has no event for a truncation, and the times and bytes afterwards equal those of one
append. Intercepting the truncation needs privileges. The record was never read or acknowledged, so the promise covers records that stay until they are read, and `check` names the files without `chattr +a`.

**Copied lines without a timestamp.** They were written twice, and reporting them is what gave Oracle's files false gap entries. Both expected failures are deleted.

## The upgrade from 0.2.0

That release kept no sign of a rotated file that it had finished, so file times decided, and could skip an unread one. Reading all would repeat the saved ones. The source now waits and names them; the operator moves or touches each.
Only that source waits, because refusing to start would also stop HTTP and syslog. A source for which 0.2.0 stored no position at all cannot be told from a new one, and starts like one.
