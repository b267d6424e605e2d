# Attempts to break coded history

An independent tester (a model) read the user documents and the code, but not the design's journal entry, and ran the unchanged programs
of commit f040e9d8 as processes on one overloaded machine. Periods were 1 to 40 s. No attempt lost an entry or deleted a needed copy.

## Finds

| Trigger | Result | Without the trigger | State |
|---|---|---|---|
| The Go verifier on a log of 71dec37a that was upgraded to ledger version 4 | It rejected the first segment that starts after the upgrade, rebuilt or not, in two clusters. It kept a state section of version 3 | A cluster that starts at version 4 passed | Fixed in 55d74b42; both logs verify |
| `verify log` on four running nodes at 1,000 entries a second | A false `CODED` finding in 4 of 16 runs: nodes deleted segments after the rebuild | 0 of 8 with `keep_full_copies` | Fixed in 3123bfd8; 0 of 12 |
| A node with `keep_full_copies` loses a certified segment and its index | It did not fetch it again, and `status` and `missing_blocks` showed nothing, in two clusters | Fetched without a policy, or with an intact index | Fixed in d02bf86f; the only such node of four also restores a lost disk |
| A kill during the deletion of a segment | A false report of damage on two nodes of one run | Not run | Fixed in 031c786e; none after 7 such kills |
| One member of four prunes or expires entries that are not coded yet | Coding stops for all until it copies them back. `status` still lists four holders | Coding continues without the `prune` | Documented, not changed |
| `--rebuild-directory` on an idle shard | The archive ended at index 1,500 of 1,800 coded; the nodes' segments held the rest | Not run | Documented, not changed |

## Attempts that found nothing

| Members | Attempt | Result |
|---|---|---|
| 4 | No policy, with a key rotation | No `coded/`, and the whole log verifies from one directory |
| 4 | 26 lookups, reads and proofs before a policy, and after conversion with one disk rebuilt and one node down | The same entries and exit codes; the proofs verify |
| 4 | `append --resume` after the interrupted entries were coded | Each of 20,000 lines is stored once |
| 4 | Two replacements, a key rotation, another range size, a longer period, a removed and a restored policy, a lost disk without a policy | Every entry reads back. A replacement is refused while another member lacks a fragment |
| 4 | Two shards of 71dec37a, upgraded and converted, then a lost disk | Equal reads; `audit` passes |
| 4 | A range of about 250 MB, repaired with another node down | Every entry reads back |
| 4 | Offline: scattered damaged and missing files, another cluster's fragments, one directory twice | Passes with `k` intact fragments of each range, and otherwise fails. A directory without `votes` supplies no fragments |
| 4 | Rebuilding into an existing archive, then `archive` and the Go verifier | It verifies |
| 7 | One node after an outage, without its open segment, from an old backup, without `coded/`, with only `coded/`, and with a damaged catalog beside missing, empty and foreign range files; all again with `snapshot_lag_blocks = 20` | It repairs itself, and serves every entry |
| 7 | 29 kills under load, when `incomplete`, `pending` or `catalog` changed or a segment disappeared | Three sets of three directories each verify every receipt |
| 7 | A full disk on one node | It is no holder meanwhile, and repairs itself afterwards |
| 10 | Eight nodes up | Nothing is certified |
| 10 | Nine sign; then all are killed, two lose their disks and three have only damaged fragments | The remaining four rebuild everything, offline and online |

## Not tried

Nodes that send forged messages or certificates, power loss, partitions, S3, the gateway, equivocation in coded blocks, and more than 10 members.
