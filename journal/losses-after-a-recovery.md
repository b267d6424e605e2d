# What a disaster recovery loses: readers, withheld blocks and coded ranges

[disaster-recovery.md](disaster-recovery.md) left four items. These are their decisions.

## Readers

A client kept a lost checkpoint as its newest, and asked every node for a tree that extends it. That was the cause of the stalled standby gateway: `GatewayFailoverIT` no longer restarts it.

| Option | Outcome |
|---|---|
| Forget the checkpoint only if the recovery point lacks its root | Rejected. A lost empty block has a retained root, but its height still makes every node look behind |
| **No checkpoint from before a known recovery is current** | Chosen. Each later one extends the point, so no retained receipt loses its protection, and a node that stays on the lost log is not believed |

A reader that has returned lost entries throws once, and then continues at the first reused index. A silent rewind would let its caller keep entries that the log no longer has.

## A report whose blocks are withheld

| Option | Outcome |
|---|---|
| The report carries the blocks above its checkpoint | Not enough. Its member can withhold those below, and a wiped node has no parent to attach them to |
| A second recovery from a lower point | Rejected on paper. The first one's signatures cannot be withdrawn, so the shard would have to close two epochs at once |
| **The report carries a snapshot and those blocks, and a wiped signer starts from it** | Chosen. What lies below is an ordinary gap |

Survivors install nothing, since their uncommitted blocks may be the only honest copy. `propose` validates the locked blocks, because a quorum can prepare an invalid one. The lock does not travel to the nodes:
they already signed a new certificate for an archive's checkpoint, and now do so for the point itself. My first test of that passed without the change, because `HIDE_LOCKS` still let the lock through.

## Coded ranges with too few fragments

| Option | Outcome |
|---|---|
| Nodes skip what they cannot rebuild | Rejected. A timeout proves nothing, and the log would record nothing |
| A certificate of the restarted nodes | Rejected on paper. It is one more ledger rule in three verifiers, and the signers learn of the loss too late to look for more disks |
| Lost ranges become full copies again | Rejected on paper. A gap can only be fetched from a checkpoint, so its coded neighbours would be fetched and deleted in a loop |
| **Reports list their fragments, and the recovery point lists the spans with too few** | Chosen. Nodes treat them as gaps, and delete nothing in them |

A report takes its spans from the files themselves, so it needs no catalog and works for a fragment store whose disk is gone. If no catalog survives, `recovery start` rebuilds it from the certificates in the log.

## The model

`model/restart.pml` has one height, one liar, and two terms on each side of the disaster. My first version passed 25 million states without an end. Counting all quorums as one state, and forgetting partial certificates of lost terms,
left 268,282. It finds a fork if the nodes skip no terms, and a lost block with one honest survivor of four.

## What is left, in order

1. A lying report can hide a lost range, which stops coding until another recovery. A proposal that only lists spans would be cheaper.
2. A range that survives only in an archive is not coded again, and a node with `keep_full_copies` fetches nothing beyond a lost span by rebuilding.
3. A pending change must activate before the restart ends, so an absent newcomer keeps the shard from taking appends for up to 7 days.
