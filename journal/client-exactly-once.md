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
| Two machines with one credential can sign identical plaintext leaves | Random stream numbers only make it rarer, and use up the quota of 128. A fresh state query only shortens the race | Unsolved. It needs a nonce in the leaf, and so a new ledger version |
