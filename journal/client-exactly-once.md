# Exactly-once appends when a node lies

## Problem

A client that starts must learn where its producer's sequence ends, and it learns that from nodes that may lie. A leaf
holds no nonce, so the same bytes after the same predecessor give the same leaf.

## Options for learning the state

None of the rejected options was built; they failed on paper.

| Option | Outcome |
|---|---|
| One node's answer, with a receipt for the last leaf | The first guess, and wrong. A receipt proves that a state existed, not that it is the newest. From a stale state, a new entry that repeats an old entry's bytes has the old leaf and gets its valid receipt: two events become one. Appending one file twice is enough |
| A local file with the last state | Stale after a crash or a restored backup, with the same result; and a sync on the append path |
| A marker entry at the start of each session | Puts entries in the log that no user wrote |
| Send on the home node's answer and check afterwards | A later answer may already include the new entries, so it cannot tell them from old ones |
| **The same answer from f+1 nodes, each after a freshness confirmation** | Chosen. One of them is honest and current. It needs no stored history, so it works on pruned logs. It costs f+1 connections per shard, once per client |

`AppendTest.staleProducerStateDoesNotMergeARepeatedEntry` holds the case. What remains: an entry that its dead process
never got a receipt for can merge with an identical first entry of the next process. That entry was in doubt anyway.

## Renumbering

Entries get new sequence numbers only after a receipt for another leaf at or before the first unsaved number. A
timed-out entry stays in the sequence and is retried, since later leaves are chained to it. Entries are signed only when
a connection has room, so a timeout before that can say "not saved".

## Resubmissions on the node

The first plan read the stored block and compared leaves. A leaf commits to its producer's earlier leaves, so a binary
search over the tree's leaf hashes gives the length of a matching run. That reads no block and works after pruning.

## The append command

Exit code 3 must be safe to retry, but a timeout leaves entries in doubt. The command therefore writes its start state
beside the receipts before it sends anything, and a rerun resubmits under the same numbers. Only [16 streams](ledger-versions.md#streams-and-revocations) stay reserved for
reruns, because each uses up one of the member's 1,024 producers. The cost: if another
plaintext append writes the same lines to a reused stream in between, the rerun takes those as its own.

## Retries that changed their identity

| Problem | Options | Choice |
|---|---|---|
| Receipts on a pipe cannot be read back, so a retry stored lines twice | Copy the receipts to the state directory, which an endless input would fill. Or keep only the marker and the digests there, and resubmit from the start | The latter. The state is found by the key and the submitted lines |
| An input with an edited first line counted as edited only if it repeated half of a sample | Refuse every other input, which blocks a periodic job after one outage. Or refuse any line that was submitted | The latter, with a hash table on disk. A new input that really repeats such a line is refused too |
| A gateway with a new credential or stream repeated entries that a stopped shard still held | Read the old producer's state, which cannot see a bundle that commits later. Wait for a revocation, which stops delivery. Or finish as the old producer | The last. It costs a copy of the credential in the data directory |
| Two machines with one credential can sign identical plaintext leaves | See [below](#two-machines-with-one-credential) | Rarer, not solved |
| The earlier credential is unusable, and a node still holds its entries | Stop until the operator revokes it, which blocks the spool without bound. Or wait out the 40 s for which honest nodes keep a bundle, counted in answered state queries | The latter |
| The earlier producer's last entries are pruned | Drop them without receipts, which breaks a retry with an `Idempotency-Key`. Or ask nodes for the index of each rebuilt leaf, and prove it from the tree | The latter, at two round trips an entry, and only if a read fails |

## Two machines with one credential

Both can sign the same plaintext leaf, and each takes its receipt. Only the last option was built.

| Option | Outcome |
|---|---|
| A nonce in the first leaf of each session | Exact. It changes the bundle's encoding, concatenation, the stored blocks and both independent verifiers |
| A marker entry at the start of each session | Exact, but every plaintext `append` would add an entry that no user wrote |
| The home node refuses a first transmission of a leaf that it knows | Misses two machines at different nodes. The client would renumber without a proof, so one lying node could cause duplicates |
| A random stream of 65,536 for each state directory | 1 collision in 65,536, but a container without a persistent directory is refused after 128 starts, also with sealed entries |
| One of the 120 streams, from the machine id and the directory's path | Chosen: 1 collision in 120 instead of always, within the quota. The host name is left out, because a container's changes at each start, and a member has only 1,024 producers |
