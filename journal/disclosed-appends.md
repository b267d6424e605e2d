# An append returns a disclosure, which the gateway reads back from the log

## Problem

A receipt holds the hash of the sealed entry. An HTTP caller had neither the sealed bytes nor their key, and its `append` token could not fetch them, so a gateway could have saved anything and still shown a valid receipt.

## Options

Only the last was built; the others were argued.

| Option | Why not |
|---|---|
| Let `append` callers fetch disclosures | They could open every caller's entries |
| A commitment to the record in the sealed header | It proves that the header names the record, and not that the ciphertext holds it. It also needs another seal version |
| Store each entry key with its receipt | Destroying the identities would no longer erase a period, and the store would need the sealed bytes too, which doubles it |
| Return what the append path sealed | A retry is sealed again, while the log holds the first attempt. Two paths would be needed |
| **Read the entry back under the receipt's checkpoint, and derive its key from the current session or an identity** | Chosen. A first attempt and a retry share one path, and a request without `disclose` pays nothing |

The price is one read per request, which needs a node. A gateway without an identity cannot disclose a retry after its restart. The result is an ordinary disclosure, so `verify content` checks it.

## The Python package

It implements formats.md again, with `cryptography` and `zstandard`, and runs the `receipts` and `configurations` cases of every vector set. It compares what was sent with what was proved.
Equal bytes were not enough: the gateway splits a Bundle and wraps an event under `fhir_base`, so FHIR is compared by resource. Comparing sets would let one proof answer two equal lines, so each line needs its own leaf.

Seal version 4 broke the package without a failing unit test, because the vectors have no disclosures. Only `DisclosedAppendIT` covers sealing.

## Java 21

The client stays on Java 25. It shares `format` and `transport` with the nodes, so a build for 21 would hold those to 21 too: they use the foreign function API, which is a preview there, or would need a second build of each.
About 40 of the client's files use gatherers or unnamed variables. I did not measure what the nodes would lose. Callers on older Java use HTTP, and `verify content` offline.

## Left to do

1. Disclosures in the vectors, with seal versions 1 to 4. The Python code for versions 1 to 3 has not been run.
2. `disclose` for the FHIR endpoints, and a disclosure for every part of a split record at `/v1/entries`.
