# An independent verifier

## Problem

An auditor should not have to trust the Java code. docs/formats.md claims to be enough to verify a log, but its author had the code in
view, so nothing showed that it is.

## Method

A model that had read none of the Java wrote `verifier/` in Go from the page. Besides the page it saw docs/audit.md, `cases.json`, the vectors' file
names and the text of three vector files. It read the Java only after that version was committed, to settle what it had guessed.

The first version passed all 27 vectors on its first run. No byte layout on the page was wrong.

## Where the page was not enough

The vectors exercise none of these. Each is now on the page.

| Gap | Guess | Fact |
|---|---|---|
| The syntax of `host:port` | Any string | Wrong: a pattern and a port range |
| The member in a `ClientId`; order and repeats in `revoked_clients` | Below 100; any order | Half wrong: only `ProducerId` limits the member |
| The term of the genesis header, which step 3 compares with | 0 | Right |
| The keys for a Report, Evidence or Anchor inside a block | Any epoch in the shard's chain | Wrong for a Report, which must be of the block's epoch |
| Votes with a lock in an Election without `highest_lock`; an Election later in a block | Invalid | Right |
| JSON: case, missing names, `1.0` | Strict | Right |
| Whether a skipped signature line must be well-formed | A name without white space, and base64 | The value also needs 5 bytes |
| Whether a log may hold several shards | One | Now stated |
| Ledger rules beyond the scores, such as the producer limit | None | `auditlog` has more, and the page now says so |
| The first bad index when a header, checkpoint or checksum is damaged | The end of the certified prefix | Differs; see below |

One guess was the verifier's own error: it limited a `Leaf`'s key to 256 bytes, which the page says only of an `Entry`.

The comparison also changed the format twice: a configuration is at most 1 MiB, and key names follow the signed-note rules. See
library-assumptions.md.

## Comparison beyond the vectors

| Input | Result |
|---|---|
| The archive of a real cluster of 4 members and 2 shards after a restart, with anchors; 19,680 entries | The same sizes and roots as `auditlog audit` |
| 8,000 receipts from that cluster | All verify |
| 1,500 copies of `vectors/v1/logs/data-directory` with one bit flipped in a record's body, 4 of 5 with the checksums recomputed, against `Audit.run` with all signatures | 1,499 equal verdicts, of which 41 are "valid" |

The one different verdict is a flip inside a SNAPSHOT record. The page told a verifier to skip those, and `auditlog` rejected this one.

In 177 of the 1,458 copies that both reject, Go reports a lower first bad index, and never a higher one. The page finds committed blocks
backwards from the highest checkpoint, so a damaged header or checkpoint leaves Go with no certified block after the previous one, or
none in the segment. `auditlog` points at the damaged record. Both are useful, so the page allows both. Specifying the search of
`auditlog` would have added rules that prove nothing.

## Not covered

The Go verifier does not read consistency files or `.open` segments. The 1,500 copies came from a script that is not in the repository.
