# Export and audits continue from a small file

## Problem

A feed had to read each shard separately, and 73% of its rows were other members' ciphertext. Each audit started at genesis.

## Export

A node cannot be trusted to filter, and leaf hashes alone do not show whose a leaf is. `ReadMember` returns the ordinary page with the SHA-256 in place of other members' data, so the reader rebuilds every leaf.
That is 58 bytes for a sealed entry. The node still reads and hashes the data.

The cursor is saved twice a second, after the output. Exactly-once output would need truncating the consumer's file, which a program that follows it takes for a rotation. So a crash repeats lines, and a signal does not.
A pruned range stops the export, and the same cursor continues in an archive.

A million events took 8.7 s and 9.5 s on three shared threads, and 3.7 s and 3.1 s for a member with none of them. The first run took 2,510 MiB, because the launcher gave the new command no heap limit; with the client's it took 564 MiB.
One check outside the tests exported 60,000 entries from coded ranges, equal to the input.

## Periods

Each segment starts with a certified snapshot, so any run of segments verifies alone. Segments are selected by their unverified first record.

My first draft also took the start of the period from that selection. A forged file whose name keeps it from being verified could then have moved the start, and hidden any segment before it.
`PeriodBounds` takes both bounds from verified headers only.

Splitting by shard would leave the anchors between shards unchecked, so audits split by period. Adjacent periods overlap by one segment, whose last checkpoint both reports name.

A whole audit of a million entries took 2.0 s and 2.7 s on three threads, which is 370,000 to 510,000 entries a second with the JVM's start.

## Left to do

1. Every file's first record is read. Six years of segments need a binary search, and S3 needs `download` first.
2. A period in coded history rebuilds all ranges, and a prune during the audit of a period gives a false gap.
3. A command that compares the reports of adjacent periods. A test of `export` on coded ranges, and against a node that lies in a `ReadMember` page.
