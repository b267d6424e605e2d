# Splitting the consensus module

## Problem

At 3c921f4 `consensus` was one package of 70 files. `PendingBlock` had 40 fields that 15 classes wrote, and the vote rules reached peers' token buckets, the
health clock and the fetcher through one `Context`. Nothing showed that a change of timing could not change what is committed.

## What was done

The move came first, with no change of behavior. The proof is the SHA-256 of the full message traces (`bin/testkit simulate -t -t`) of seeds 1 to 400, which was the
same before and after. Random seeds are lightly loaded, so they do not cover the old rate limit and byte windows; those were replaced in the next step anyway.

- `safety` reaches the rest only through `PeerClaims` and a few callbacks. A wrong answer from any of them costs time and nothing else. `ArchitectureTest` holds that.
- Other packages keep their state per block in a `BlockTable`, which the tree prunes. `PendingBlock` is read-only outside `safety`.
- `committed` is set by three methods of `BlockTree`, each of which takes its proof: a quorum of commit votes, `f + 1` final votes, or a checkpoint's signatures.

Six packages were expected. Three more appeared: `runtime` (the context that all share), `leader` (the proposer needs both `mempool` and `dissemination`), and
`recovery` with `read`. The last two hold safety arguments but also retransmission timers, so they could not be in a package that has no timing.

## The code for release 0.1.0

Deleting it changed the traces, so it was a commit of its own. Version 2 of the vote state always has an early vote and version 1 never has one, so "stop writing
version 1" needed a version 3 with an optional one. Two tests covered only that compatibility and were deleted with it.

## The model

The voters, tallies, validator, elector, term keeper, committer, vote journal, recovery and freshness check were compared line by line with 3c921f4. No rule for votes, locks, elections, recovery or reads differs.
What differs is retry intervals, the deleted duplicates of votes for 0.1.0, and the header that is synced with an early vote. The model already allows any timing, any leader and any end of a term,
so it covers the new pacemaker and handovers without a change. All 20 checks gave their expected results. Evidence and the ledger's rules are outside it.
