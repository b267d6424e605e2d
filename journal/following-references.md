# A lookup follows references

An event whose copies would exceed 64 KiB is stored once, and its other patients get a reference. [No lookup followed those](lookup-index.md), so the event had no class, and every lookup
read every such event in the log. Worklists and search results are such events.

| Option | Outcome |
|---|---|
| Put the event's index into the reference | The gateway would have to wait for one receipt before it writes the other entries, and a retry must repeat the bytes |
| Read the first patient's whole history | One lookup could read a hundred histories |
| **Read that patient's postings outwards from the reference's log time, until the hash matches** | Chosen. The radius grows eightfold, so an event that was never saved costs a few rounds |

The second phase takes exactly the entries that the first one skipped, so no match counts twice. Equal events are separate records, so it counts references and indexes, not hashes.
`IndexedLookupIT` compares the result with a scan. The gain was not timed.

A scrubber now reads the merged runs, 1 MiB a second and at most one pass an hour.

## What still scans

- **Auditors.** An index needs each member's tag, and shows it to a node. The member's own node could then tell whom its auditor investigates, so that needs a decision about privacy first.
- **Events from `append`, Java programs and plaintext gateways.** Their writers do not parse them. A sealer that takes a declaration from its caller would be the cheapest fix.
- **Archives** have no runs, and no `f + 1` nodes to confirm one.
