# Exactly one entry per record and key over HTTP

## Problem

With syslog-ng as the sender, a 60 s outage turned 10 records into 20, and one malformed line blocked every later record. An AuditEvent with
two patients was found under the first only. 23 downloads that nobody read used the whole memory budget.

## Retries of a shipper

| Option | Result |
|---|---|
| `Idempotency-Key` from the shipper, or a hash of the batch | Not built. A shipper may regroup records when it retries, so no key of a batch is stable |
| Drop every repeated record | Not built. Two identical lines can be two events, and a loss is worse than a repeat |
| An id per record | Not built as such: a shipper whose counter restarts would lose new records |
| **A hash of the caller and the whole record, which must hold an id** | Chosen, as `id_pointer`. It uses the table of idempotency keys, so the store's format is unchanged. It costs one permanent row per record |

With real syslog-ng, four 503s, a killed gateway and a malformed line, 300 lines in pairs of identical ones became 300 entries.

Refusing a batch stays the default, because a program can correct it. `on_invalid=save` stores the invalid records instead of skipping them: a
skipped record would exist nowhere, since the shipper discards a batch after a 2xx.

## Several patients

A leaf has one key, so each patient gets an entry, all in one spool write. Hashing those entries for the `Idempotency-Key` would have answered a retry
across the upgrade with 422. The hash therefore still covers one key per record, chosen as before. Five requests to the old gateway,
repeated to the new one on the same store, got their original receipts.

## Stalled connections

| Option | Result |
|---|---|
| A shorter idle timeout | Not built. One byte a second defeats it, and it cuts slow callers when memory is plentiful |
| A quota per caller | Not built. Readers usually share one token |
| Spill responses to disk | Not built. They hold opened entries |
| **Close connections below a minimum rate, only when memory runs out** | Chosen. It also covers uploads. 26 stalled downloads or 18 stalled uploads no longer fail a later read or append |

## Wrong guesses

- Allowing half-closed TCP was not enough for HTTPS: the native TLS engine closes both directions at `close_notify`, and the caller got no
  response. The gateway now delays a short final TLS record while a response is pending.
- A NUL among the first four bytes was taken for UTF-16, but a gzip header has one too.
- `<meta http-equiv="refresh" content="1">` never reloaded an address with a fragment in Chromium, in 9 s; with `url=./` it reloaded every second.
