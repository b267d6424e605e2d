# Fragments in a store, expired members, and repair by peers

This continues [retention-and-holders](retention-and-holders.md). [docs/coded-history.md](../docs/coded-history.md) describes the result.
The rejected options were not built.

## Members that expired a range before it was coded

One such member of 4, or 8 of 45, stopped all coding.

| Option | Outcome |
|---|---|
| The member fetches the segments again, as one that pruned does | Its store ignores heights below its expiry record, and no peer has what all expired |
| The policy names a start time | Operators must know it, and the headers that map it to a height may be gone |
| A certificate for the start | One more record in two verifiers, for a choice that cannot lose data |
| **It rebuilds the range from its peers' pending files once `f + 1` have one statement. Range 0 starts after the `f + 1`-th highest expiry** | Chosen. It is the repair path, and also lets a node with a gap sign before its backfill ends. Liars cannot exclude history |

Nodes can see different answers, so they can sign different starts. A pending file was never replaced within an epoch, which would deadlock here.
My first thought was that replacing it is harmless, because each signer keeps its full copy until it has a fragment. That is false for a signer without a full copy:
an old certificate could then be logged with fewer than `k` honest fragments. So nothing is deleted until range 1 is certified too, whose signatures vouch for range 0.

Later ranges cannot skip, so `expire` refuses what a policy has yet to code. If every member has pruned a segment, each node now reads its own archive.

## The store

The whole range file moves. Keeping its postings and headers local would make searches by time faster, but they are a seventh of it.

- **No cursor records what has moved.** A start lists the buckets of 4,096 files, and opens the last file of each. A cursor would outlive a lost store, and the node would sign for
  files that are gone. With the listing, a wiped node finds its files again and downloads only the catalog. Six years are 733 listings; their time on real S3 was not measured.
- **An outage is not damage.** Otherwise it would start the repair of every range. Only an absent file, a wrong hash, or a part that fails twice while the store describes its file counts.
- **The move is a step of the custodian, before it signs.** A failing store thus stops signatures and repairs, and no second writer exists.
- A file is checked before its upload, so that a decayed one cannot replace an intact copy.

The S3 client and the archive code moved from `cli` and `storage` into the module `archive`. The interface and the directory store stayed in `storage`, so that `audit` has no network code.

## Repair

A node downloaded `k` times what it stored. Now each peer rebuilds the cells of 16 stripes. The node cannot verify them before it has the whole fragment, so one liar spoils a range.
Giving each range to one peer would name the liar, but needs parallel ranges. Instead the node decodes a spoiled range itself, compares, and excludes every peer that lied.
The tables that no certificate covers need `f + 1` equal hashes. With 16 members a node receives under 1.1 times its files. With 45 processes it received 15.3 MB in all for 11.2 MB stored.
The cluster's traffic does not fall; it is spread over the peers. Their limit of 1 MiB/s of cells each makes 17 of them rebuild at most 290 MiB/s of log, against 32 before. That rate was not measured.

Catch-up, backfill and repair had three rankings of peers, and now share `SourceSelector`. Their request loops stay apart, since the first must be free of threads and the others block.

## Tests

`PowerLossTest` cuts one member's power after 0, 1, 2 and more operations on its disk and store, in every round from coding to expiry. `CustodySimulationTest` runs seven custodians in a seeded order.
Neither found a loss. The custodians run over a test chain, so consensus is not part of either, and the order of peers is not seeded.

I planted four bugs, and the first versions found only two. A missing sync of the store's directory was hidden because each power loss started from the files of the one before,
which had already uploaded the file. Certificates of a bare quorum passed ten seeds, because a loss seldom hit the right member at the right time. The simulation now checks its invariant
without each member in turn. It finds that bug on 2 of 6 seeds, and the other test finds all three missing syncs.

## The cost beside the peak

| 45 nodes on 32 cores, 12,500 entries a second, wide area | p50, ms | p99, ms | Cores per node |
|---|---|---|---|
| No policy | 200, 152, 162 | 426, 203, 225 | 0.49 |
| A period of 5 s | 250, 235, 250 | 1,122, 561, 532 | 0.58 |

The target was 10%. The nodes then need 26 of 32 hardware threads, beside the generator and the switch, so this does not tell what a member with its own cores would see.
These runs already coded a range 1.25 times as fast as it was written, and not at 32 MiB/s; that change was not measured alone. The check of the log took 70 s longer, since it read coded ranges.

Coding takes 9.5 ns per byte: 38% for 51 parity cells, and 35% for hashing all 68. It allocated 5.7 bytes per byte, in a young generation of 64 MiB.
Reused buffers cut that to 1.3 after the runs above. Hashing in vector lanes gained nothing that I could measure.

## Lookups in coded ranges

Each match fetched a whole run of up to 1 MiB for its block and another for its proof, and ascending matches started prefetches. A read now fetches only its stripes unless it continues a recent one.
For 100 of a million small entries, with four nodes and the client on three threads at a load average of 120 to 340, the median of 20 lookups was 1.8 s before, and 0.9 and 1.2 s after.
The worst were 2.4 s, and 1.8 and 2.1 s. Fetching single stripes for proofs alone gave 2.7 s, so the noise is large. A lookup now moves 11 MB between the nodes.
**So a p99 of 2 s is not shown for coded ranges,** and it was not tried on a wide-area network or with S3.

## What is left, in order

1. Measure the p99 on machines with spare cores, with ranges of the default size. Then try a lower priority for the coder, and fewer committed fragments.
2. The lookup index stays on the disk: 130 TB for six years. Its top level could move to the store.
3. `findLeafIndex` for a long-idle producer, and `--trust-index`, open every range's file, which is three requests each in S3.
4. A range that cannot be repaired holds up the later ones. A node with `keep_full_copies` cannot fetch segments after a start above height 1.
5. A pruned segment comes back only from an archive that has it under the same name, and from cold storage one at a time.
6. A challenge can be answered by rebuilding the cell, and the Go verifier reads only rebuilt segments.
