# The caller states which append it continues

## Problem

`append` guessed from its input whether a run repeated an interrupted one: by the first line, by 4 MiB of lookahead, by a sample of sealed
entries, by a table of abandoned digests. Two runs on real processes showed that no guess can be right. A new event with an equal line got the
earlier event's receipt and was never stored. A producer that died left a fragment with exit code 0, and its rerun stored the earlier lines twice.

[An earlier entry](client-limits-without-a-fix.md) called these unfixable, because each attempt broke a test of the opposite case. All
those attempts still chose for the caller. None refused.

## Decision

| Receipts | Identity | After completion |
|---|---|---|
| A regular file | That file | Kept |
| A pipe, with `--id` | The id | Kept |
| A pipe, without | A generated id; `--resume` finds it by key if there is exactly one | Forgotten |

With earlier state, a run needs `--resume` or `--new`. The journal of digests stays, but only to check a stated identity.
Beside a receipts file, a completed marker drops its sealing sessions, since they open the entries. Dropping them for `--id` too was a mistake, which an independent
tester (a model) found: a retry of `--receipts - > file` emptied the file and exited with 0. Such an append keeps them and replays. A copy of the receipts would take kilobytes per line.

## Options

| Option | Result |
|---|---|
| Without `--id`, a pipe's append is always new | Rejected: the obvious rerun after a crash stores everything twice, with exit code 0 |
| Always require `--id` for a pipe | Rejected: `--receipts -` in a loop is ordinary input |
| Keep completed appends without an id too | Rejected: the second append for a patient would need `--new`, and the state would grow with the number of keys |
| `--resume` without earlier state is an error | Only for a pipe without an id, where "completed" and "never started" look alike. Elsewhere it starts the append, so that a retry loop is one command |
| `--new` deletes the interrupted append | Rejected without an id: one job's `--new` would destroy what another job is about to resume. It is set aside, and a receipts file moves with its state |
| An option to accept a pipe's unterminated line | Not added: a file, `--format whole` or a newline does it |
| Drop the 0.2 s wait for a signal at the end of a pipe | Kept: an append without an id is forgotten at completion, and `--format whole` has no terminator |

The files keep the format of 71dec37a, so no conversion exists. Its pipe states are found by the stored key in their journal.

## Cost

The command's code went from 2,186 to about 1,670 lines; its sealing plan and send window are now [shared](one-delivery-for-gateway-and-append.md).
Sealed appends to four nodes of 71dec37a, all on four cores of a busy machine, five alternating runs, median and worst in seconds:

| Input | 71dec37a | Now |
|---|---|---|
| One line | 0.71, 1.03 | 0.80, 0.95 |
| 300,000 short lines | 4.57, 6.63 | 4.65, 5.58 |
| 150,000 lines of 1 KB | 4.18, 4.59 | 4.47, 5.10 |

The first version took 0.2 s longer for one line: the old code had loaded the ciphers early by accident, when it computed the tag by sealing. A thread now does that while the client connects.

## What remains

- A `--new` that is killed before it has moved the earlier append, and is then retried with `--resume` and an equal input, continues the earlier
  one. The caller has then stated the wrong identity without knowing it. A fresh file or id for each append rules it out, and the docs recommend that.
- Without an id, a rerun after exit code 0, or after a kill between the summary and the exit, is a new append.

## A copied process

Two copies of a running process with equal memory and input sign equal bytes, and one receipt answers both. To separate them, something must
be drawn after the copy and stored before the entry is sent.

| Writer | State |
|---|---|
| `AuditLogClient.append` | Separate now: it seals by default, with a random salt for each entry, if the hypervisor reseeds the kernel |
| The same with plaintext, while busy | A limit. A nonce per entry was [measured and missed P8](copied-process-merges-identical-entries.md). Its expected failure is deleted |
| `append`, `Producer` | A limit. A replay must repeat the bytes, so each salt would be journaled: a new journal format for `append`, and a sync per entry for a `Producer`. Not built |

Copies of stopped processes are safe, because each run numbers new records under its own nonce.
