# Is it safe to prepare on the header alone?

This was written before the variant was built. [early-prepare.md](early-prepare.md) has the result, which is now the model's only protocol.

**Problem.** A follower that sends `Prepare` when its own chunk arrives, before it has rebuilt the payload, overlaps the
relay with the prepare round and saves one message delay. But a prepare certificate then no longer says that any honest
node holds the block, or that the block is valid. The `EARLY_PREPARE` variant of `model/consensus.pml` lets the leader get
certificates for invalid or withheld blocks, and for term-start blocks with an invalid election.

## Safety: yes, on three conditions

Agreement and validity hold in every state for 2 terms of 4 blocks and for 3 terms of 2 (n=4, one liar). The usual argument
needs only that one chain per term gets certificates, and that an honest node locks before it sends `Commit`.

1. A node locks and commits only with the block and its ancestors validated and on disk.
2. A certificate never replaces validation. If ancestors under an election's certificate are applied unchecked, an invalid
   block commits (`bug-trusted-ancestors`).
3. The prepared header is synced before `Prepare`, and each header links to the one prepared before it. Without the sync, a
   restart lets a node prepare two chains in one term (`bug-unsynced-prepare`, run on the standard protocol). So the variant
   does not take the sync off the critical path.

## Progress: what it needs

The model shows that a certified block can be unobtainable (`bug-fetch-any-certificate`), which the standard protocol rules
out. It does not check liveness; the rest is reasoning.

- A new leader must use only votes whose lock it has fetched and validated. Honest locks always qualify, so q honest
  votes suffice, but a lock may have one holder instead of 17: the leader must fetch while it collects further votes.
- Recovery has the same problem. It must not wait for, or adopt, a lock whose chain it cannot get, and counts an answer
  toward its quorum only once it has that chain.
- Term-start blocks should be validated before `Prepare`. The election is in the payload, so otherwise any member could
  split a term's votes with a header of its own. They are small, so this costs nothing.

## Making the model fit in CI

| Version | Result |
|---|---|
| Liars implicit, votes as monotonic sets, votes of unreachable terms erased | Restarts, reads and two rollbacks each passed 5 million states and 40 s without finishing |
| Plus sorting the honest nodes after each step | 4 terms: 438,597 states to 84,258. Early prepare: 8,025,291 to 1,444,137. n=5 with a rollback: 4,684,880 to 258,688 |
| Plus finishing terms in order | 3 terms of 4 blocks: from over 6 million (stopped) to 3,214,771. 4 terms of 4 blocks still passed 7 million and was dropped |

No bound covers everything at once, so each check stretches one dimension. Mixing commit votes across terms needs four
terms to fork the log, and skipping recovery needs two rollbacks, since n=4 tolerates one as it would a liar.
