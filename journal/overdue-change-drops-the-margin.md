# After 7 days, a change of the members activated with a margin of 0

**Found by** a model that read the format specification. With an absent newcomer, `f` liars and one lost disk could then lose coded entries, and no operator had decided that.

**Cause.** The ledger drops the margin after 7 days, since a signed change cannot be withdrawn and would otherwise block all others.

| Option | Outcome |
|---|---|
| Keep the margin, and let a quorum cancel the change | Not built. A cancelled epoch has no block, and every verifier assumes that a block's epoch is at most one above its parent's. It needs a new ledger version |
| Keep the margin without a way out | Rejected on paper. With four members and an absent newcomer, no key could ever be rotated again |
| Honest leaders do not propose it | Not enough, since a liar can lead |
| **Honest nodes neither propose nor prepare it, until a quorum has signed a further change of the voters or a recovery** | Chosen |

A node does follow more than `f` peers that hold the block. One of them is honest, runs the previous release or knows the further change, and may be locked on it. So the guard holds once every honest node runs this release.

**Cost.** A change with an absent newcomer now waits for a ceremony if history is coded. Between the two activations the margin is still 0.

**Test.** `MarginGuardTest`.
