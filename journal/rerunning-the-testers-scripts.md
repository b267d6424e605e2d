# Rerunning the testers' scripts after interface changes

## Problem

Independent testers (models) left 175 scripts, each of which showed a bug of 95175ef4 or 71dec37a on the unchanged programs. They are not part of the project. Only the 40 of 71dec37a's open bugs had been run since,
although this release changes defaults, output formats and internal classes. A script that fails may show a regression or an intended change. One that passes may no longer reach its trigger.

## Decision

A script was ported only where the changelog or a renamed internal made it fail or miss its trigger, and in one case for its own fault. A port keeps the trigger, the limits and the check. A second model compared every port with its original, and found it as strict.
The full runs used four cores per script, on an overloaded machine with a load average of up to 430.

| Commit | Pass as written | Pass as ports | Obsolete | Fail |
|---|---|---|---|---|
| adca2e15 | 140 | 33 | 2 | 0 |
| 9c554f9d | 140 | 33 | 2 | 0 |
| cc30e5fb, only the 24 of wrong answers and 10 near later changes | 31 | 3 | | 0 |

The two obsolete scripts test the [removed syslog-ng recipe](syslog-ng-recipe-is-removed.md). No script showed a regression. Of the ports, 27 also ran without their trigger, and passed.

## Ports

| Change in the product | What the scripts test | Port |
|---|---|---|
| A lookup ends with a verdict row | A downloaded copy after an expiry, a shared archive, a forged file name, a node that stalls a reader | Count the other rows |
| An incomplete lookup exits with 2 | A predecessor's sealed entries, a copied tag | Require that code, and the member's name in the verdict |
| `--since` and `--until` mean event time | Queries before a gap in an archive, forged time boundaries | `--saved-since` and `--saved-until` |
| `append` needs `--resume` or `--new` | Two signaled pipelines, a resumed append after a sealing rotation or a short input, an idle follower, a conflict with a pruned entry, a quorum after moves | Give the option that the scenario means |
| The Java client seals | Copied ciphertext, malformed zstd frames, 14.5 million entries of one byte, and the copied tag above | `withPlaintext(true)`, so that the same bytes are stored |
| The rsyslog recipe is a file in `deploy/` | Five cases of rsyslog's restarts, crashes and rejected messages or certificates | Read that file |
| `ReplicaHost.generateSecret` and `getVoterCount` are new, and `EscalationChunks` is gone | Six lying leaders | Delegate, rename and delete |
| A copied data directory is refused | Evidence that only the accused has acknowledged | Run `data moved` |
| Certificates can be revoked | A superseded operator certificate | Run `revocation sign` and `submit` |
| A record without an id needs a key | Retries with `id_pointer` | Send an `Idempotency-Key`, and check the first record too |
| None | A client number that 0.2.0 had issued | See below |

**Passes that showed nothing.** The scripts of the sealing rotation and of the short input passed as written, but only because `append` refused their second run for lack of `--resume`. Their ports reach the resumption.
A pass by refusal must therefore be read, and not only counted.

**One script was wrong.** It let this release create a member's directory, and 0.2.0 then issue a client number in it. That is a downgrade, and it fails on 71dec37a too. The port lets 0.2.0 create the directory.
Nothing tests the downgrade, which the changelog rules out.

## Other inputs for four rules

A model that wrote none of this code tried them on adca2e15.

| Rule | Inputs | Result |
|---|---|---|
| One extractor | A versioned reference, JSON escapes, R5's `patient`, an encoded query, an identifier, nested Bundles and ATNA, through single requests, a batch, a file, RELP and `append` | Each of 40 lookups returned exactly its event |
| Sealed by default | The same records | No file of another member held a key or a marker |
| A refused deletion hides nothing | A legal hold on a middle segment and on an index, and an immutable file, with `expire` run twice | Exit code 2. Every kept entry was found, and no lookup claimed to be complete |
| Every certificate can be revoked | An operator, a client and a node, followed by a kill of all nodes | None worked afterwards; the new operator and node certificates did |

One expectation failed. A syslog message with several events is split, and its header becomes a record without patient keys. Lookups of that member then report `unkeyed` until that source is excluded.
The verdict errs on the safe side, since the text around the events may name a patient, so it stays. Without that message, all 38 other lookups were complete.
