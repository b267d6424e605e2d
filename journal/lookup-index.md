# A lookup reads what it returns

A complete lookup scanned every shard: 8 s for 5 million small entries, and days for six years. [docs/lookup-index.md](../docs/lookup.md#the-index) describes the result.
Two problems were separate: proving that an index omits nothing, and knowing that an entry under another key is no match.

## Proving the index

| Option | Outcome |
|---|---|
| A certificate in the ledger for each range, and one series for each level of merged ranges, as [coded-history](coded-history.md) planned | Rejected on paper. A range ends after 262,144 entries or an hour, and that tail must be scanned: 6 s of extraction per shard. Certificates every second would add 31 signatures a second to each node. The ledger had the record already; it is gone |
| `f + 1` nodes confirm the answer, as `--trust-index` does | It shows 15 nodes the tag |
| `f + 1` nodes confirm a digest of the key's bucket | No Merkle tree and free layout, but it shows them a part of the tag's hash |
| **Runs that follow from the entries alone, and `f + 1` nodes confirm their hashes** | Chosen. No ledger rule, no signature, a tail below 1,024 entries, and only the own node sees a key. The end of the log already rests on `f + 1` answers. The proof cannot be shown to a third party |

Runs are aligned to entry indexes, not blocks, so they need no headers. A canonical set of runs for each tree size would have made every node wait for the slowest merge. Instead a node offers a
merged run after twice its merge time, and keeps the children for 20 s more, so any list that one node offers exists at the others.

I first confirmed one digest of the whole list. That fails for ever on a node that rebuilds its index, whose small runs the others merged long ago. Each run is now confirmed by itself, and a node that
lacks the entries copies a run from its peers.

## Skipping entries

[lookup-verdicts](lookup-verdicts.md) requires that writers declare how they key their events.

| Option | Outcome |
|---|---|
| A declaration entry from each producer | Programs that read the log take it for a record, and it cannot tell a source's records from events |
| A mark in the seal's salt, which old readers ignore | The salt is a synthetic IV. 32 bits fit, but the tag secret's id needs more. Without that id, a member that replaced a lost `tag.secret` gets a false "complete" |
| A false recipient that carries the mark | Compatible, but 84 bytes for each entry |
| **Seal version 4: a class and the tag secret's id, 5 bytes** | Chosen. Readers must be upgraded first |

Only the gateway declares an event, since it has parsed it. A sealer that ran the extractor would cost 25 µs for each entry, and its replayed bytes would change with the extractor's release. Nodes do not
run it on plaintext for the same reasons. A run's header counts entries by member, class and recipients, which gives `unopened` and `unkeyed` without a read. `IndexedLookupIT` compares matches and omissions with a scan.

One rule of the verdict is narrower: a mention of the key in a skipped entry's text is no omission. The verdict says so, and `--scan` searches the text. For a key that is no patient's, events and sources' records are still read.

## Numbers

Four nodes and the client shared three threads at a load average above 100. Alternating runs gave a p99 of 157, 121 and 147 ms at 5 million entries, and 154, 137 and 167 ms at 50 million. An earlier run, one size after
the other and beside a build, gave 136 and 375 ms. The log of 50 million had 48 runs and 520 MB of index. Nothing was measured on a wide-area network, on a cold disk or on coded ranges, where each match costs two round trips.

For 100 of 1,000,000 sealed events in four shards, the `lookup` command took 1.4 to 1.7 s, where the scan had taken 7.7 to 9.1 s on another day.

With 45 writers the index takes 13.6 bytes for each entry, which raises coded history from 3.31 to 3.91 bytes per entry byte.

The first indexer took 11 to 19% of a node's processor time at 12,500 entries a second. It copied each plaintext entry into a string, polled so rarely that the blocks had left the cache, used a regular expression and three hash maps
for each entry, and wrote nine rows for each member into every run. Without those, 45 nodes with plaintext entries of 1 KB spend 18 to 22 ms a second in it, 6 to 7% of a node, and twice that in their first 30 s. That misses
the goal of 5%. In a warm loop an entry costs 0.25 µs to classify and hash, 0.2 to write, 0.15 to merge, and 0.3 to 0.4 to search its text for an event, which sealed entries do not need. Runs of 4,096 entries would
save most of the writing and merging, but quadruple the tail that each lookup scans; they were not tried.

## What is left, in order

1. Follow event references, so that an event with many patients need not be undeclared. Until then every lookup reads the slices that hold one.
2. Auditors scan. Each member's tags could go to that member's node.
3. Plaintext events, and those of `append` and Java programs, are undeclared. A producer with a stored session of seal version 2 stays so until its recipients change.
4. Serve `FindKey` from the runs, and drop the 8 bytes for each entry in range files and segment indexes. `--trust-index` is then needed only for archives, which have no runs.
5. No scrubber reads the runs; a read or a merge finds damage. Six years are about 800 runs of the top level in each shard, which was not measured.
