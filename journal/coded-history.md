# Coded history

Every member stored every entry: 50 bytes per entry byte over 45 members. The target is 4, with a margin of 7 lost disks beyond 14 liars.
[docs/coded-history.md](../docs/coded-history.md) describes the result, and [docs/formats.md](../docs/formats.md#certified-ranges) its formats.

## The budget

4 bytes per byte of a 1,024-byte entry is 91 bytes per entry on each node. A coded byte costs a node 1/17, and an uncoded one 1, so the design question is what stays uncoded.
Calculated, in bytes per entry and node, at 312 entries and 45 bundles per block:

| Part | In a segment | In a range file | |
|---|---|---|---|
| Payload, with key and bundle framing | 1,079 | 63.5 | coded |
| Leaf hashes | 36 | 1.9 | coded |
| Tree nodes | 4 | 0.25 | uncoded from 256 leaves up |
| Bundle table | 5.8 | 0.14 | coded; one row per producer stays |
| Key postings | 8 | 8 | uncoded, so a lookup asks no peer until it reads a match |
| Signed headers | 1.2 | 1.2 | uncoded |
| Checkpoints | 7.4 | 0.3 | one per 256 blocks or 8 MiB |

Coding the payload and keeping today's index, as `prune` does, would be about 5.1. Measured by `StoredSizeTest`: **3.31**; 4.30 at 25 entries per block (1,000 a second), where headers and
one-entry bundles dominate; 7.65 for 135-byte entries. That leaves 15 bytes per entry for merged indexes.

On real processes, with 45 members of which 38 ran on 4 cores, 64,000 entries of 1,024 bytes and 32 MiB ranges, `coded/` took 3.32 when scaled to 45 nodes, and the whole data directories 3.59.
Seven members were then wiped, and 14 had their fragments corrupted and could not repair them. The remaining 17 served every entry in 6 s, and all 45 held their fragments again after a restart.
Under load with small ranges, 7 members lost nothing in 20 kills, of which 3 hit all nodes and 2 wiped a disk. Nor did 4 members on ext4 images in 15 simultaneous power losses, at random times.
A log of release 71dec37a was converted after its upgrade, waited for a member to copy back pruned segments, and then had a member replaced. These were single runs, and no test repeats them.
A catalog of 3,000,000 ranges takes 570 MB. Writing it and 200 searches and proofs took 6.7 s in a 48 MiB heap.

## Decisions

None of the rejected options was built. They were rejected by argument.

**Ranges do not end at checkpoints.** Coding a canonical segment and its index would have reused every reader. But members store checkpoints at different heights with different signers, and a
lying leader can give them different signatures of one header. Fixing the boundary through a log record lets a lying leader choose tiny or huge ranges, because the ledger cannot count the bytes
of old blocks. So the boundary is a function of the headers and the policy. Signatures stay outside the code: they verify by themselves, so any peer can supply them. The price is `HistorySection`,
one interface for segments and ranges, and that a range and a segment can overlap.

**The policy is two configuration settings,** not a record. It gets the quorum of admin keys, the relay between shards and the ceremony for free. It also ties a policy to an epoch, so that a statement
names only its epoch. Minimum retention and legal holds are further settings.

**Two certificates.** An index is needed soon after a range ends, and without a policy; custody only after the period, and with more signers. Each has its own series in the state.

**The state holds a Merkle frontier of statements.** Signatures alone do not identify the logged statement: after an epoch change two statements of one number can each have 38. A hash chain proves
only backwards from the newest. With the frontier a wiped node fetches the catalog forwards in proved batches. A catalog row holds its statement and the subtree that ends with it, so the file is its own tree.

**A signature is cumulative:** "I lack no fragment up to this one". The newest certificate then gives the holders of all ranges in 16 bytes, and deletion stops by itself while the margin is not restored.

**One range is pending at a time.** A node keeps its pending file until a checkpoint has the certificate or a later epoch. No logged certificate can therefore count a fragment that its signer discarded.

**Cells have 16 KiB, and a read always decodes.** A stripe is then about one block at the peak, so fetching only the holders of data cells would save little and add a second path. Peers are asked in the order of
their last latency, with hedging.

**Half as many fragments again are committed** and not stored, for members that join later. They cannot be added to a root afterwards. They cost 22 more parity cells per stripe on top of 28.

**Coded reads do not confirm key matches.** That took one round trip per match inside one request. Clients already drop the false candidates of pruned nodes.

**A replacement is checked against live reports,** not against `holders`, which may be a period old and usually names only the first 38 signers. With 4 members the full margin would forbid every replacement,
so 3 suffice there.

## What went wrong

- A search by time tested the section at a range's last height. Where a segment overlaps a range that is another section, and the answer was one block early. Comparing every query with a node that keeps
  full copies found it.
- I expected a wiped node to start from a snapshot. On a short log it fetched all blocks, which peers rebuilt from fragments. A liar could have kept their read threads waiting that way, so the replica now serves no coded block.
- An independent tester (a model) found that a node with `keep_full_copies` never fetched a lost segment of coded history, and that a running node deleted segments between an audit's rebuild and its verification.
- A scrub that ran during a deletion reported damage, on 2 of 38 nodes.
- At first a range ended by time only if it had entries. The segment with the last entries of an idle shard would then never have been covered.

## What is left, in the order that I would do it

1. **Complete lookups from the index.** The ledger accepts `IndexCertificate`, and `KeyIndexProof` proves a key's postings in one range, but no node signs one and no client asks. Add a second `Custodian` step that
   plans with the default size and an hour, builds only the postings, and votes. Custody must then reuse those bounds. A client needs the state section proved under a checkpoint's `state_hash`, and a `RangeProof` of the
   descriptors; it scans only the tail. Merge in levels of 64 ranges, with postings from key to range; certify each level as one more series, and drop the lower pages from the uncoded part.
   Sealed entries have per-member tags as keys, so the index answers only for keys that the reader can compute.
2. **A node reads one coded page at a time,** with a round trip per MiB, and an old proof holds its one proof queue for a round trip. Prefetch the next run, and give proofs a queue like that of pages.
3. **Repair is sequential and downloads 17 times what it stores.** A range that cannot be rebuilt blocks the later ones, and the node deletes nothing until it has caught up. Let a peer rebuild and send only the fragment,
   which the root verifies; the summary needs `f + 1` agreeing hashes. Hold a set instead of a prefix. Share `PeerScheduler` with `PeerGatherer`.
4. **Challenges.** A liar that signed and deleted is found only by a read. `GetCells` is the challenge; report failures, and have `status` subtract them.
5. **Membership.** `CodeParameters` belongs to the epoch of its certificate. A configuration must wait in each shard until its remaining `holders` number the largest `k`, the new `f` and the margin.
6. **Retention.** A quorum-signed record raises the first kept range; the settings bound it. Each range starts with its ledger state, so an audit can begin there, given a `LedgerState.restore` from a `RangeStart` and a later checkpoint.
   The same makes `SegmentRebuilder` parallel, lets it stream into the audit without temporary space, and lets a log with expired history start coding after its gap.
7. **Fragments in a directory or S3,** through `Archive`; move the archive code beside this module then. `RangeFile` reads at offsets already.
8. **A member that pruned a range before it was coded cannot sign for it,** which stops a cluster of 4. Let `RangeCoder` read such blocks from peers, or make `prune` stop at the coded height.
9. **Not measured:** the p99 beside peak load, and repair time at scale. The simulator knows nothing of custody. The Go verifier checks certificates and rebuilt segments, but does not decode fragments.
