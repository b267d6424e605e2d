# Segments that are written once and verify alone

## Problem

A block must be durable before it is known to be committed, and several are in flight. Yet a sealed segment must run from
one certified state to another, hold each block once, and keep start-up independent of the log's length.

## Options

- **A write-ahead log, copied to segments at commit** writes every byte twice, and 45 nodes already fill the test disk. Not built.
- **Switch files at a block boundary** and seal when a checkpoint arrives. Checkpoints skip heights and forks cross the
  boundary, so neither file would stand alone. Not built.
- **Chosen: seal at a commit.** The new segment starts with that commit's snapshot and a copy of the blocks in flight; the old one is
  then cut after its last committed block. Only that window is written twice, and nothing is stored twice. Later segments end
  at a random size up to an eighth early, so that a quorum does not pause at the same height.

Abandoned forks stay in the file. A reader finds the log backwards from each checkpoint.

Indexes are per segment, and file names carry height and index ranges in directories of 2^18 heights. No catalog is loaded:
opening a store in a cold JVM took 169 to 186 ms of CPU and 2.0 MB of heap with 10 sealed segments, and 178 to 194 ms and
2.0 MB with 10,000. The index keeps leaf hashes and tree nodes from 16 leaves up, 36 bytes per entry instead of 64.

A header commits only to each bundle's last leaf, so an auditor could name only the bundle of an altered entry. Full leaf
hashes in both the block and the index would have used nearly all of the 15% space budget. Blocks hold 4 bytes of each instead.

## Torn or damaged

A record that is invalid after a crash may have been acknowledged or not. The vote file, which is written anyway, carries
the log's synced length and so decides it. For the vote file itself, two slots with one checksum each cannot tell a torn
newest slot from a rotten one, and falling back silently would lower a lock. A checksum and write number in every sector can.

## What the tests found

`CrashTest` fails each of over 200 file operations in turn, and recovers both the killed directory and a power-loss image.

- Cutting the old segment overwrites its last checkpoint, and a torn rewrite is repeated from the next segment's snapshot.
  After a snapshot install that snapshot is further ahead, so the newest committed block was lost. Such a segment is no longer cut.
- A crash between renaming a segment and its index hid the gap before that segment. Listing gaps now rebuilds the index.

## Repair and archives

Gaps are filled backwards, because the node's trusted hash is at the upper end and the oldest part may be pruned everywhere.
A peer's segment usually starts before the gap; the node replays those blocks to derive the snapshot at its own boundary,
and stores nothing twice. The hash chain does not cover leader signatures, so each is verified: otherwise a lying peer could
plant a block that fails an audit years later.

With four local nodes on an overloaded machine (load average over 110), a wiped node fetched 610 MB in 15 s, near the
serving limit. `archive` took 8.6 s and `prune` 6.1 s for the same log, JVM start included, and 26 of 602 MiB remained.

`prune` works on the files from another process, so the node needs no S3 client code path or credentials. It opens a
segment for each read, which costs microseconds and lets a deletion free the space at once.
