# A lookup scans every shard, and its verdict lists each omission

## Problem

Independent testers (models) got exit code 0, and often "provably complete", from lookups that lacked saved events: behind a forged index, sealed by another member, beside a gap entry,
stored under a source's or caller's name, saved after the period, or asked for by practitioner. Other lookups returned too much: a whole Bundle under each patient, and `Patient/17` of two servers.
All had one cause. The verdict spoke of a *person*, but the search compared a *routing key* in one shard, and heuristics (`KeyMatcher.mayLackNotice`) tried to guess when the two differed.

## Decision

A lookup verifies and opens every entry of every shard, runs the writers' extractor on it, and sorts it into match, mismatch or omission. Exit code 0 means no omission. The reader narrows the scope
explicitly (`--member`, `--exclude-source`, `--saved-since`, `--saved-until`), and the verdict repeats that scope. `client.lookup.Lookup` is the one implementation; a cluster and an archive only supply entries (`SearchableLog`).

| Option | Result |
|---|---|
| A cutover record in each shard, after which earlier gateways are refused | Not built. Every earlier range would be incomplete for ever, and `append --key` could still file an event anywhere. Matching by content finds those events instead |
| Collect positions, then read the matches again | Flat memory and a stateless gateway cursor. Rejected: the second read shows a node which entries, and so which members' tags, belong to one patient. Matches wait in memory instead, up to 96 MiB (69,620 events of 930 bytes). Archives do read again |
| Skip a copy if its key is another patient of the same event | Wrong: `append`, earlier parsers and oversize events store no copy under each patient. Copies are recognized by producer and content hash, and the key with the most copies gives the number of equal records |
| Let `--since` shorten the scan | Wrong if a sender's clock or zone is ahead: the event is saved before its stated time. Only `--saved-since` shortens it |
| A new exit code for "incomplete" | 2 already meant a pruned range and "cannot check", so callers handle it |
| A notice entry for each source without patient keys | Not built. Programs that read the log take every entry but a gap entry for a record, it would not cover stored data, and a save period can miss it |
| Recognize a source's records by their stream | A guess: the stream is configurable, `key_pointer` gives file records patient keys, and Java spools use the same numbers |

The last two leave a limit. For a key of a patient's form, every non-event under a key of another form is named. For a key such as `mrn-17`, nothing in the log tells a source's name from another patient's key,
so only records that contain the key are named, and the verdict says "among the records that have or contain the key". An occurrence in text only ever adds an omission, never a match.

The gateway's cursor held the verdict's counts. Removing copies needs more state than a header holds, so a lookup now keeps running between pages. The cursor has only the count and a hash of the returned positions: any gateway
can run the lookup again, skip those, and answer 409 if they changed.

## Wrong guesses

- That checking a fragment for `"reference":"Patient/..."` would keep an oversize Bundle's parts private. An independent tester (a model) showed that the last part parses as one event, of another patient, and that parts lose their server. `PartJoiner` joins them now.
- That a key inside an event matters only as a whole JSON value. A bare MRN was "complete" beside ATNA's `MRN^^^&OID&ISO`, and a practitioner beside a base64 query. Words, decoded queries and identifiers without a system count now.
- That opening entries would dominate. It took 18% of the CPU time, verification 4%, and the extractor 70%.

## Cost

One patient with 100 of 1,000,000 sealed AuditEvents of 930 bytes in four shards. The lookup and 16 nodes shared four pinned threads of a Xeon at a load average of about 45. The first two rows ran alternately.

| | Seconds | CPU seconds |
|---|---|---|
| All shards, extracting every event | 14.0, 14.4, 14.7 | 44 to 47 |
| With `EventExtractor.isEventWithout`, which skips the tree of an event that has neither the id's text nor an encoding | 7.8, 7.9, 8.3 | 24 to 25 |
| All shards, out of scope by `--member`, so only verified | 3.2, 3.6, 3.8 | 6 to 7 |
| `--complete` of 71dec37a: one shard, keys only | 2.9, 3.0, 3.6 | 7 to 10 |
| `--trust-index` | 1.2, 1.3, 1.3 | 2.3 to 2.7 |

Peak resident memory was 630 MB. An id of one character defeats the shortcut (19 to 22 s). The scan is linear, so six years of peak load need the index below.

## Contract for a certified key index

An index replaces only `SearchableLog.searchShard`: for a range, it passes the entries that it names to `ShardSearch.addCandidates`, where they are classified as today. A scan remains for every other range. That is exact if these hold.

1. **Writers.** From this release on, a gateway stores each audit event under the key of every patient that the extractor finds, with equal bytes and one producer, and appends an `auditlog:unkeyed:N` entry to every shard when it could not. Earlier gateways, `append` and Java programs
   promise no such thing, and sealed entries hide it from the nodes. So a producer must state it: a signed "from sequence S on, my events are under all their patients' keys". It can be appended later, since it names its start. Ranges of other producers are scanned, or named as omissions.
2. **Keys to ask for.** The routing keys and their tags (`ShardSearch.listStoredKeys`), `auditlog:gap` in its shard, and the `auditlog:unkeyed:` key of the key's shard. A patient's server is not in the key, so all of `Patient/17` is read and then separated.
3. **Sources without patient keys.** A member declares each source's key once, at any time, and the index counts the entries under it. The same declaration would end the limit above.
4. **Unopened entries.** A range's certificate must list its producers. One whose tag secret the reader lacks is an `unopened` omission. A tag proves only what its member chose to tag, so the verdict must say that it trusts each member about its own entries, which a scan does not.
5. **Time.** The index cannot see event times. It reads the key's entries in every range, and filters after opening.
6. **Other kinds of key** (`not_indexed`, and identifiers without a system) cannot be checked through it, and must scan or be refused.
7. **Privacy.** Asking a node for a tag, or for the positions of the matches, links them. Only the reader's own node may learn them.
