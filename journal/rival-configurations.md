# Rival configuration proposals

## Problem

A quorum's signatures on a successor are valid for ever and to every offline verifier, so a member signs one successor per epoch. With two proposals in circulation, 15 of 45 members on each side
left neither a quorum, and the configuration could never change again. Two of four sufficed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Let members sign again, and let the ledger take the first successor | Two signed successors of one epoch then exist. Shards could activate different ones, and a verifier with only genesis accepts either |
| Let one shard's log choose before anyone signs | A new ledger version, and the offline signer would need a proof of what came first |
| Two phases: endorse in numbered rounds, and sign on a quorum's endorsements | Resolves honest splits, but not with liars. They show round 1's quorum to one honest member, who signs, and help a rival to a quorum in round 2. The honest members then have final signatures on both, and need the liars to finish |
| Three phases: endorse, confirm, sign | Chosen. A confirmation is a lock that a later quorum of endorsements releases, and only the final signature is irrevocable |

The cost is three uses of the offline key instead of one. The signed configuration is unchanged, so nodes, verifiers and stored logs are too.

## Why it holds

A quorum of confirmations in round `r` includes an honest member of every other quorum. That member endorses a rival in a later round only on a quorum of the rival's endorsements from a round after `r`, and the first
such quorum would need its vote. It also confirms no round below its last endorsement. So only one successor is ever signed by an honest member. The newest confirmation's endorsements release every other lock,
so the honest members alone can finish in one more round.

`RoundStateTest` explores every order of votes for four members, one of them faulty, two proposals and three rounds, and checks both properties in each state.
It fails without the round check in `confirm`, if any quorum of endorsements releases a lock, and if none does.

## Faults of the commands

An independent check ran the documented commands on a cluster that had been upgraded from 0.2.0.

| Fault | Fix |
|---|---|
| One truncated, rival or stale file among `endorsed/*.json` stopped the step. A file with a false signature under another member's number replaced that member's, and the error blamed the honest member | `VoteCollector` verifies each file, and names and ignores the unusable ones |
| `--output mercy/admin.key` replaced the key, with exit code 0 | Only a proposal or a vote is replaced. Refusing every existing file would make an interrupted command unrepeatable |
| The documented `--output endorsed/mercy.json` failed on the missing directory, after the vote was recorded | The directory is created first |
| `--endorsements FILE PROPOSAL` took both files and reported a missing proposal | The endorsements contain the proposal, so it is optional |
