# The gateway merges only what its sender identifies

**Problem.** A record without an id was recognized by its neighbours in a batch, and a batch without ids by an equal one that had failed ([before](id-pointer-retry-repeats-records.md)).
Both guesses could merge two events, and neither survived a lost response. An AuditEvent's own `id` was ignored, and an `Idempotency-Key` beside `id_pointer` was a 400.

**Rule.** A record is saved once if it has an id, and a request if it has a key. The key's row wraps the rows of its records, so an event that arrives under two keys, or with and without one, is
still one entry. Everything else is a new record. Refusing requests without either was rejected: two equal lines are ordinary input.

Each new row has its time, so that a retry window can bound the table later. Earlier rows have none, and read as 0. A single AuditEvent with an id now takes the spool's disk sync, like a request with a key.

The two expected failures for batches without ids were deleted, since they asked for a guess. The independent tester's script now sends a key with such records, and also checks the first record and a second key.

**Time.** On 4 shared cores at a load average above 100, in three alternating runs of 71dec37a and this code, a keyed request of one line had a median of 17 to 22 ms and 17 to 20 ms. One of 20,000 lines took 0.9 to 1.9 s
and 0.9 to 1.8 s.

## rsyslog

A deleted or cleanly truncated spool file left no sign. Numbers in the messages were the first idea, but a missing last message shows only against a stored count, and the gap entry needs the time of
the lost file. So the recipe stores only the count, as the size of a file with the segment's name in another directory. It needs no sync: after a power loss the count can only be too low, or belong to an acknowledged
segment, and that crash has a gap entry anyway. Deleting both directories is still unseen.

The recipe repeated its `crash` command at each reconnection during an outage, and each became a gap entry. `gap` and `crash` now carry an id.

## Plain syslog

It has no acknowledgements, and [not every loss](../docs/sources.md#limits) gets a gap entry, so it needs `syslog.allow_plain`. A refused sender loses all its messages, so the refusal is a lasting problem with a `sender_refused` gap entry.
Refusing to start without the setting was rejected, since that would stop RELP and HTTP too. `cluster up` sets it, because a trial cluster should take `openssl s_client`.
