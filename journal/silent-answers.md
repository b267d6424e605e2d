# Answers that were empty, merged or slow without saying so

## Problem

Testers who used only the documents got answers that looked whole and were not what they had asked for. Each had exit code 0 or the verdict `complete`.

| Input | Answer | Now |
|---|---|---|
| `patient` with `agent=Practitioner/4`, which two servers have | Both practitioners' events | `ambiguous`. A match had one origin, that of its patient. It now has one for each part of the query, which also separates types and identifiers' systems |
| `export --skip-to` beyond the end of the log | Later entries were never printed | Refused |
| `export` without the right identity | Ciphertext, and the cursor moved on | It stops before that entry, unless `--allow-closed` is given |
| `patient/17`, `Patient/ 17`, or a practitioner's name, on the officer's page | No events, complete | Refused |

## Names are not searched

Matching display names was rejected by argument. An exact match would merge two people of one name, and still miss another spelling, under a verdict that says complete.
A name of one word cannot be told from a user id, so it is searched as one, and an empty page says that only ids are compared.

## Proofs in the Go verifier

It checked only the position of each entry in a proof file. It now opens the entry, and checks its content, log time and member. Go's standard library has no zstd decoder, so the verifier runs the `zstd` program for a compressed entry.
A library would have been its first dependency, and a decoder of our own about as long as the rest of the check. That costs a process for each entry; it was not timed.

## An audit of a period of coded history

It rebuilt every range. It now finds the period's first range by a galloping search on the stored headers, and stops one checkpoint after its end. The search verifies nothing: a false header can only move the start earlier, and the audit checks the bounds itself.
Rebuilt segments end at the first checkpoint after each bound, so the audits of adjacent periods still share a hash.

## Left

1. No command compares the reports of adjacent periods, and every segment's first record is still read.
2. The agent index never deletes rows.
3. No test drives the officer's page in a browser, and none covers the connection of a search that takes minutes.
