# Queries on an archive, and its verdicts

## Problem

Nodes must prune, and then no command could open an old entry. `archive` also trusted file names: after a failed read-back, the next run
found the name, skipped the file and printed "holds every entry".

## One implementation for nodes and archives

| Option | Outcome |
|---|---|
| Verify each matching segment by itself, and print from it | Not built. It reads 128 MiB per match, and an old segment then rests on keys that may be retired |
| Start a node on the archive | Not built. It needs credentials and a writable directory, and cannot read S3 |
| Put the archive behind `LogHistory` | Chosen. The node's `PageBuilder` and the client's `PageVerifier` run unchanged, and every entry is tied to the newest checkpoint |

The archive holds the node's whole index format (4.7%), although keys alone would be 8 bytes per entry. Proofs under the newest checkpoint
need subtree roots from segments that do not match, and those may be in cold storage. The index is built from the copy that was read
back: two nodes' files of one range differ in their offsets, so a node's own index does not fit a shared archive.

Only the search for candidates is separate, since the client's is sequential. A scan is the audit's segment check with a callback per
block. It links each segment to the one before and proves only the last against the newest checkpoint, so it needs few indexes.

## The cost of "provably complete"

At 10.08 million sealed entries, on a shared machine (method in docs/audit.md):

| Run | Seconds | CPU seconds |
|---|---|---|
| `verify log` | 8.1 to 9.9 | 30 to 34 |
| Scan that compares tags | 8.0 to 12.3 | 31 to 42 |
| Scan that opens every entry | 37.2 to 45.7 | 139 to 163 |

The goal was the audit's speed, and a scan that opens every entry misses it by a factor of 4.6 to 4.9. Opening only the first entry of each
sealing session, to learn that the session uses a known tag secret, would meet it. That was not built: a member could file one entry under
a false tag, be absent from a "provably complete" answer, and later prove with a disclosure that it had logged the access. So the default
opens everything, and `--tags-only` gives the speed with a weaker verdict.

Three quarters of that scan's CPU samples were in opening entries. These are the samples of one profile of a million entries before and after
the changes; verification had 833 and 855.

| Step | Before | Change | After |
|---|---|---|---|
| Key derivation | 989 | HKDF-Expand over a reused `Mac`. The JDK's `KDF` looks up a provider in each call | 525 |
| Decryption | 690 | AWS-LC's AES-GCM. The JDK expands each key in Java | 364 |
| Comparing tags | 133 | A hash set instead of a list of 46 | 31 |
| Decompression | 960 | Only the object pool, which now takes one atomic operation each way | 897 |

On ten million entries, CPU time fell from 160 s (one run) to 126 to 130 s, against 32 to 33 s for `verify log`: a factor of 3.9, which still
misses the goal. A hand-written HMAC over one-shot SHA-256 was expected to save another tenth. It took 18.4 to 18.6 s on a million entries, against
18.0 to 19.2 s, and was dropped. Decoding only the first bytes of the zstd frame, where the key is, was not built: it needs a second
decoder, and any disagreement with the library's could hide an entry. A seal version that encrypts the key apart from the data would
avoid decompression, but only for new entries.

## Knowing that a copy was verified

| Option | Outcome |
|---|---|
| Read everything back on each run | Impossible at hundreds of terabytes a month, or in cold storage |
| Upload under a temporary name | S3 has no rename, and it would not notice a later change |
| Let the index stand for "verified" | Does not notice a later change either |
| An empty marker whose name has the file's version and its end checkpoints | Chosen. One listing shows what is verified, unchanged and on one chain |

Copying a directory changes every version, so the next `archive` verifies it once more: 8.2 s for 1.07 GB, in one run.

## Keys in exported proofs

A tlog-proof has only its `extra` line for other data, and readers hash that as the leaf. The configurations therefore go into the signed
note as a line of an unknown key, which every reader already skips. JSON Lines receipts do not carry them: an epoch of 45 members is an
estimated 45 KB, ten times a receipt.

## Expiry

A certified checkpoint alone does not show that a deletion was on purpose, since every segment starts with one. The record is signed
with the member's admin key. On a node the expired range is a gap that is never filled, so the existing proofs across gaps apply.

## A home node that has pruned

Only the home node may learn the key. A scan of the peers keeps that, but reads the whole range. The home node still has its indexes, so it
now returns the candidates by checksum, and the client reads just those from a peer. Such a candidate may be a checksum collision, so a
mismatch there is not counted as a lie.
