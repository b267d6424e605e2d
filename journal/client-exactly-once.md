# Exactly-once appends when a node lies

## Problem

A client that starts must learn where its producer's sequence ends, and it learns that from nodes that may lie. A leaf
held no nonce until [ledger version 3](#two-machines-with-one-credential), so the same bytes after the same predecessor gave the same leaf.

## Options for learning the state

None of the rejected options was built; they failed on paper.

| Option | Outcome |
|---|---|
| One node's answer, with a receipt for the last leaf | The first guess, and wrong. A receipt proves that a state existed, not that it is the newest. From a stale state, a new entry that repeats an old entry's bytes has the old leaf and gets its valid receipt: two events become one. Appending one file twice is enough |
| A local file with the last state | Stale after a crash or a restored backup, with the same result; and a sync on the append path |
| A marker entry at the start of each session | Puts entries in the log that no user wrote |
| Send on the home node's answer and check afterwards | A later answer may already include the new entries, so it cannot tell them from old ones |
| **The same answer from f+1 nodes, each after a freshness confirmation** | Chosen. One of them is honest and current. It needs no stored history, so it works on pruned logs. It costs f+1 connections per shard, once per client |

`AppendTest.staleProducerStateDoesNotMergeARepeatedEntry` holds the case.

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
reruns, because each uses up one of the member's 1,024 producers. If another
plaintext append wrote the same lines to a reused stream in between, the rerun took those as its own. Owner files first made that exit 2; the session nonce replaced them.

## Retries that changed their identity

| Problem | Options | Choice |
|---|---|---|
| Receipts on a pipe cannot be read back, so a retry stored lines twice | Copy the receipts to the state directory, which an endless input would fill. Or keep only the marker and the digests there, and resubmit from the start | The latter. The state is found by the key and the submitted lines |
| An input with an edited first line counted as edited only if it repeated half of a sample | Refuse every other input, which blocks a periodic job after one outage. Or refuse any line that was submitted | The latter, with a hash table on disk. A new input that really repeats such a line is refused too |
| A gateway with a new credential or stream repeated entries that a stopped shard still held | Read the old producer's state, which cannot see a bundle that commits later. Wait for a revocation, which stops delivery. Or finish as the old producer | The last. It costs a copy of the credential in the data directory |
| Two machines with one credential can sign identical plaintext leaves | See [below](#two-machines-with-one-credential) | A session nonce |
| The earlier credential is unusable, and a node still holds its entries | Stop until the operator revokes it, which blocks the spool without bound. Or wait out the 40 s for which honest nodes keep a bundle, counted in answered state queries | The latter |
| The earlier producer's last entries are pruned | Drop them without receipts, which breaks a retry with an `Idempotency-Key`. Or ask nodes for the index of each rebuilt leaf, and prove it from the tree | The latter, at two round trips an entry, and only if a read fails |

## Two machines with one credential

Both can sign the same plaintext leaf, and each takes its receipt. Only the last two options were built. Nothing outside the log can decide whose leaf it is,
because nodes lie and restart, so an exact solution must put a difference into the log.

| Option | Outcome |
|---|---|
| A new nonce field in the first leaf of each session | Exact. It changes the bundle's encoding, concatenation, the stored blocks and both independent verifiers |
| A marker entry at the start of each session | Exact, but every plaintext `append` would add an entry that no user wrote |
| The home node refuses a first transmission of a leaf that it knows | Misses two machines at different nodes. The client would renumber without a proof, so one lying node could cause duplicates |
| Randomized bundle signatures, and a receipt that names the stored one | No format change. But the loser's later leaves stay valid after the winner's, which breaks the order, and pruning deletes the signature |
| A random stream of 65,536 for each state directory | 1 collision in 65,536, but a container without a persistent directory is refused after 128 starts, also with sealed entries |
| One of the 120 streams, from the machine id and the directory's path | Built first, and kept to reduce contention: 1 collision in 120 instead of always, within the quota. The host name is left out, because a container's changes at each start, and a member has only 1,024 producers |
| **A nonce in the last 8 bytes of the first leaf's `previous_leaf_hash`** | Chosen. It fails with probability 2^-64, and changes one comparison in each verifier and no encoding |

The nonce travels inside `ProducerState`, which spools already store before they send. So the gateway's store, the marker of `append` and programs written for 0.2.0 replay it without
knowing of it, and 0.2.0 verifies the receipts. The node puts the client's nonce into its answer only if the ledger version allows one, and f+1 answers must agree, so a liar cannot remove it.

| Consequence | Handling |
|---|---|
| The link at a session start has 192 bits | Accepted. Replacing a leaf needs a second preimage. A collision costs 2^96, and gives only the producer two readings of its own signature; the tree still has the whole hash |
| A bundle with a nonce cannot be concatenated to its predecessor | Only the first bundle of a run may have one. An honest session starts after its predecessor has committed |
| Below version 3, an escalated bundle with a nonce would depose an honest leader | The queues and the block rules share one test, `ClientRegistry.isValidStart` |
| The real previous leaf differs from the client's start state, so a liar could present it as a conflict | The client ignores the nonce in that comparison (`leafBeforeTheSessionNonceIsNoConflict`) |
| A restored or cloned gateway store holds the same state as its original | Each start delivers what was spooled under the stored numbering, and takes a new nonce for the rest. That costs one state query per spool and shard |

Two copies of a running process, as from a memory snapshot, share their nonce and their random generator, so no program can tell them apart.
