# Losses in followed files and syslog

## Problem

The gateway lost records without a trace. After a power loss PostgreSQL appended to a shortened file, and 194 of 500 records were skipped. A
truncating rotation under a backlog lost 18,652 of 30,000 with the problem counter at 0. A restart under rsyslog lost 474 of 15,000. The goal:
a record is saved once, or the log says that it may not be.

## Knowing that a file is unchanged

| Option | Result |
|---|---|
| A hash of the first 4 KiB (0.1.0) | Misses every change after them |
| Also the 4 KiB before the position | Sees a change, but not where it starts, so the whole file repeats. Not built |
| A fingerprint per record | Chosen. 8 bytes a record, kept until 7 days after the file is gone. Reading resumes at the first changed record |

Each poll hashes three 4 KiB samples. The third lies before the largest size seen, because a backlog that is truncated has no read bytes to
compare. A changed file is also compared with its fingerprints, 256 KiB a poll, and all at once after a start.

Spooling 200,000 records of 300 bytes took 5.3, 5.4 and 4.8 s and 10.1 to 10.8 s of processor time; 0.1.0 took 4.8, 4.7 and 5.0 s and 9.2 to
9.3 s. The runs alternated, with cold JVMs on a machine with a load of 42 on 32 cores.

A rewritten file gets a new cursor, and the old one is retired with its fingerprints. That made copies the same case: a new file inherits from
any cursor whose records it starts with. A writer that renamed, copied and truncated, or replaced its file about 100 times in 45 s, while the
gateway was killed four times, had each record saved once in three runs (44,200, 43,800 and 43,720 records).

Wrong guess: reading deleted files first, as 0.1.0 did. Once a poll no longer blocked on a full spool, a deleted file overtook an older backlog.
Files are now ordered by their last known modification time.

## Copies that are not whole

The first design compared a file with the others once, from offset 0. A review by another model tried other kinds of copy on a real gateway:

| Case | Saved twice at first | Now |
|---|---|---|
| `tail` and `mv` keep the last 20 of 50 records | 20, with no gap entry | 0 |
| A copy pauses for 5 s; a mirror grows in three steps | 30; 20 | 0 |
| A copy ends inside a record | The fragment | 0 |
| `sed -i` changes the first record or deletes the second | 49, with no gap entry | 49, with `possible_duplicate` |
| A copy of one short line | 1, with no gap entry | 1, with `possible_duplicate` |

A file is now compared until it has a record of its own. A fingerprint is a hash plus the offset, so a moved record shows as a small difference
of two fingerprints, and no index is needed. Only the previous file of the same name is searched that way: searching all would read a week of
fingerprints at each rotation. Dropping the minimum length of a copy was rejected, because it would lose a genuine record that equals an old one.

## A record without its newline

Nothing tells a paused writer from a finished one. Waiting for ever would never save such a last record, and any timeout can split one. So the
cursor stays before the record: if it grows after the timeout, the whole record is saved too, with a gap entry.

In JSON and inside CSV quotes, the bytes do show that a record is incomplete. Such a record has no timeout until its file has a successor. The
same test decides when a deleted file is closed. "Any other file has grown" lost, with no gap entry, the record of a second writer that paused for 34 s.

## RELP and repeated messages

All runs used rsyslog 8.2302 and a real gateway.

| Option | Result |
|---|---|
| Fingerprints of each session's last 1,024 messages, compared at the start of the next session | Exact through a 35 s outage (3,000) and four kills (60,001). But in two other runs rsyslog repeated one message 50 and 4,300 messages later, and it was saved twice. It also has to guess whether equal bytes are one event. Built, committed and removed |
| An id from the sender's template, stored like an idempotency key | Chosen. Exact through a 35 s outage (3,000), and a SIGTERM and two kills (30,001) |

| rsyslog's queue | Result |
|---|---|
| In memory, assisted by a disk | A burst of 100,000 arrived whole but reordered |
| On disk, with the default size | Lost 5 of 15,001. I suspected the gateway. The debug log showed that a disk queue also holds only 1,000 messages, and then drops new ones |
| On disk, with `queue.size` and `queue.timeoutEnqueue` | Chosen: whole and in order |

Stopping rsyslog itself while the gateway was down lost 23 and 1 of 6,000. Wrong guess: that these were unacknowledged messages, which a stopping
gateway could rescue by withholding acknowledgements and reading on. With an idle connection, 51 and 11 of 3,000 were still lost, all from the
batch that rsyslog was retrying, so that code was removed. `queue.dequeueBatchSize="1"` cut the loss to 2 in both of two runs, and still delivered
50,000 messages in 6.3 s. I found no setting that makes it 0. Such a loss coincides with a `not_watching` gap entry.

`HospitalIT` once timed out with the former recipe (`omfwd` with `ossl`). Of 40 such senders, after three kills of the gateway, 10 never reconnected
to 0.1.0 and 1 never to this version. Each was blocked in a read of a datagram socket and had no connection to the gateway. The test now uses RELP,
and requires every message, not only those after the kill. A second rsyslog sends RFC 5425 from the kill on, through the loss of a leader.
It later failed on an entry without an audit message, which was blamed on load. Printing those entries showed the cause: with `processInternalMessages`, the recipe ships rsyslog's start message in every run.

Wrong guess: `maxMessageSize="256k"`, to match the entry limit. rsyslog cut messages of 300,000 and 1,500,000 bytes to just below that limit, and
they were saved with no gap entry. With `1m`, whatever rsyslog cuts is over the limit.

## Gap entries

They are not sealed, because `audit` has no keys. The alert uses the time of the newest gap, not the increase of a counter: most gaps are
appended at a start, before the first scrape, where Prometheus sees no increase.

`/ready` stays 200 during a lasting problem. A 503 would let one expired certificate, or any stranger's failed handshake, take the gateway out of
its load balancer.

## Losses between two polls, and excerpts

A file that came and went between two polls left no gap entry. Reporting every change of the directory's modification time would mark each rotation, so the
gateway now also reads `WatchService` events, and reports a matching name that was created and removed before a scan listed it, and an overflow. Java drops
inotify's rename cookie, so a deletion that is directly followed by a creation counts as a rename, unless the new file is written next or is empty. Java also
reports `chmod` as a modification, so a write that was truncated away is recognized by the modification time of a file that stays empty.

## Writes that no poll reads

`WatchService` watches only directories and reports `touch` as a write, so the gateway also calls inotify itself, with one watch per file.

| Case | Options | Choice |
|---|---|---|
| A deleted file is written after the gateway closed it | A gap entry at every close alerts at each routine deletion. Never closing fills the disk. A read lease shows other writers, but only to the file's owner | An inode watch keeps no disk space, and ends when the last process closes the file. If it outlives the gateway's own close, or reports a write, there is a gap entry |
| An append is truncated away | A write event without growth is also the late event of a write that the last poll saw. A new modification time without growth is also `touch`, or a write in progress | Both together, and still no growth at the next poll |
| The file grows again before that poll | Polling on each event would list the directory up to 1,000 times a second | One thread reads only the size after each event, and notes a decrease |

## Excerpts

The first design searched the stored fingerprints of the newest 1 GiB for a new file's first 8 records. It missed older originals, and an excerpt after a title. An index by
the record's hash has neither bound. Reporting every hit would alert at each recurring stack trace, so a record needs a time in it, or such records must be half of the file.
Skipping the hits was rejected: a lost event is worse than a reported repetition.

Saving 300,000 records of 300 bytes took the gateway 19.7, 20.0 and 19.3 s of processor time with the index and the file watches, and 16.9, 19.1 and 17.7 s without.
Spooling them took 8.7, 7.3 and 11.9 s, against 7.7, 8.5 and 8.0 s. The runs alternated, with cold JVMs on a machine with a load of about 80 on 32 cores. A writer with
random bursts and pauses that rotated its file every 7 s wrote 44,162 records in 60 s. The gateway spooled as many, with no gap entry.

## An independent check of unscanned files

25 scripted cases and 24 random sequences of rotations, copies and truncations, with three kills of the gateway, were compared with the log. The random ones lost none of 61,000 records, and
repeated one, with a gap entry. Six scripted ones lost records that no gap entry covered:

| Case | Cause | Fix |
|---|---|---|
| A new file, and then its directory is renamed or deleted (three cases) | No event names the file again, and a new directory has no watch before the next poll | A replaced directory is a gap entry |
| A new file is moved out, and another moved in | `WatchService` shows a rename as a deletion and a creation, so this looked like one rename | inotify's cookie pairs the two events |
| A new file is written and emptied | `WatchService` does not tell a write from `chmod`, so a modified empty file was no sign | inotify does |
| A preallocated file is overwritten beyond its first 4 KiB | Its size and all three samples stay the same, so the records waited until the file grew or shrank | A file that ends in a zero byte has the bytes after its cursor hashed at each poll |

`UnscannedFilesIT` has one test for each.

## Short-lived directories, and moved files after a restart

Both were documented as silent losses, although the gateway can observe them.

| Case | Rejected | Chosen |
|---|---|---|
| A directory comes and goes between two polls | The parent's modification time, which every other file in `/var/log` changes too | An inotify watch on each ancestor, for the next name in the path |
| A file that was moved out and closed is written after a restart | A gap entry at each restart while such a file exists, which would alert at every site that archives by moving | The cursor stores the path from `/proc/self/fd` at the close. A start watches that path again, and compares the modification time |
