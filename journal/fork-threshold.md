# The documents overstated how many liars a fork takes

**Found by** a review (a model), and checked by another. The documents said that safety holds up to `2q - n - 1` faulty members, 16 of 45. It holds up to `f`, 14, as the brief requires.

**Cause.** A node takes `f + 1` checkpoint signatures as proof of a commit, and signs any higher block that has them. Fifteen liars let the 30 honest nodes commit and sign a block, and withhold their own
signatures, so that no honest node gets its checkpoint. They then sign a higher block of another chain, which the honest nodes fetch and sign too. The liars now hold both checkpoints.

**Check.** One replica among scripted peers, with `f = 2`, signed a committed block. Two signatures on a conflicting chain had no effect; with three it signed that chain too. Signing only committed blocks does not change this.

**Fix.** The documents state `f`. A node could refuse to sign off the chain of its last signature, but would have to sync each signature first, for a case beyond the fault limit.
The [model](../docs/model.md) has no checkpoint votes, so its larger limit covers only commit votes.
