# One delivery for the gateway and `append`

## Problem

Both deliver a durable queue exactly once, and each had its own send window, ordering of receipts and handling of a failed producer.
`append`, `Sealer` and the planned sealing of `Producer` would also have made three copies of repeatable sealing.

## Shared, in `client`

| Class | Job |
|---|---|
| `Producer` | Signs, retries, fails over and proves conflicts, as before |
| `Delivery` | Sends a range of numbered entries under one numbering, bounds the window until each receipt is stored, returns receipts in order, and reports the first failure once nothing is outstanding |
| `ReplaySealer` | The session of each ordinal across crashes and rotations, for `append` and `Producer` |

The first plan was to share nothing more, since the gateway is asynchronous and `append` was not. That was wrong. Once `append` sealed and journaled
inside `loadEntry`, and its reader only published a count, the gateway's window fitted it, and `append` lost its locks and its in-place resubmission.

## Not shared: the choice of a numbering

Each has a short loop around `Delivery` that replays stored numberings, starts one with a new nonce, and renumbers after a conflict. The rules differ at every step:

| | Gateway | `append` |
|---|---|---|
| Holds | The sealed entries, because it has acknowledged them | Digests; the caller supplies the input again. Copying it to a spool would write a large input twice |
| Seals | On admission | On delivery, so a rotation applies to unsaved lines |
| Conflict | Renumbers | May be with its own earlier sealing, or with another input if there is no journal; then it stops |
| Other credential | Finishes as the earlier producer, or waits for its revocation | Refuses |
| Timeout or rejection | Retries for ever | Exits |
| New numbering | Checks for a lost or restored store, and appends a gap entry | Keeps the earlier ones, to print a pipe's receipts again |

A common loop would be these six callbacks and no logic of its own. Running `append` on the gateway's spool was not tried, for the first row.
