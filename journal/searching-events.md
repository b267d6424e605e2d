# A search is a lookup with criteria, and the gateway indexes agents by itself

## Problem

Asked what a nurse had opened, the log needed a full export and `grep`, which gave 941 rows for 863 events. Reads left no record. An event with 1,000 patients was stored 1,000 times, and one with 2,500 was refused.

## Search

`LookupQuery` gained criteria, and may have no key. So copies, ambiguous servers, gaps and the verdict are handled by the code of a lookup. ATNA is converted to FHIR first, and criteria and the officer's page read only that tree.
A search runs to its end before the first page, because copies are known only then, and because every page should carry the verdict.

Agents were argued in three ways, and the last was built:

| Option | Outcome |
|---|---|
| A further entry under each agent's key | It doubles the entries of every append |
| An index in memory | It would fill within hours at a member's load, and each restart would need a scan |
| **A RocksDB index in the gateway, created by the first search by agent** | Chosen. A member that never searches pays nothing. It holds only positions, so each match is read and verified again |

Entries that could qualify a verdict (gaps, closed, malformed) are listed under one term that every search reads. Records that are no events are not listed, so only a scan notices an agent in their text; the verdict says so.

Two runs of `benchmarks/queries` on three shared threads, at a load average of 60 to 110. Cells are the median and the worst, for 100 events.

| Search | 10,000 events | 1,000,000 events |
|---|---|---|
| Patient, scanning (first run; the gateway did not yet declare its events to the nodes' index) | 0.56, 0.79 s | 7.7, 8.1 s (4 searches) |
| Patient, through the nodes' index (second run) | 0.17, 0.22 s | 0.18, 0.22 s |
| Agent, first run | 0.25, 0.46 s | 0.10, 0.10 s |
| Agent, second run | 0.14, 0.22 s | 0.16, 0.21 s |

Twenty searches give no p99, and the load was at most 500 events a second. The index followed the appends, so its build from nothing was timed only at 10,000 events (1.5 s), and its cost to appends was not measured.

## The access log

An access entry is plain JSON, and no AuditEvent. As an event it would name the patient, so each search would change the next one's answer and break the cursor of a lookup.
It is durable in the spool before the answer, and needs no receipt, so a read does not depend on another shard.

Logging every page made a loop that reads to the end of the log endless, since each page adds an entry. A page of only access entries is therefore not logged.

## An event with many patients

A leaf with several keys would have changed the ledger and every verifier. Instead the event stays under its first patient, and the others get a reference of about 120 bytes. The list of keys is unchanged, so stored idempotency hashes still match.
A key derived from the event's hash would have changed it. A scan finds the event by its content, and the nodes' index lists it among the entries that every lookup reads.

## Left to do

1. Follow references in an indexed lookup, so that it need not read every event with many patients. Give access entries a class that it skips.
2. A file or syslog event with more than about 2,400 patients still keeps only its source's key, because `SourceBatch` reserves 2 KiB for each entry.
3. Content checks in the Go verifier, which has no zstd, and an offline proof that an answer is complete. A browser test in CI: the page was driven in Chromium only once, and `AccountingPageIT` parses its HTML.
4. The agent index never deletes rows, also after an expiry. FHIR's XML, and prefix matches of `address`.
5. Callers can append under `auditlog:access`, so they can add false access entries.
