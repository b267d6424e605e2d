# Equivocators that escape their ban (open)

**Found by** the analysis in [late-evidence.md](late-evidence.md). One model argued that no complete fix exists, and another checked each part.

| The signer escapes if | Verdict |
|---|---|
| It is muted, and uses up the budget for a muted peer's headers | [Fixed](muted-equivocator-is-not-banned.md) |
| The only witness crashes before its sync | **No fix exists.** A crash can precede the witness's first write and first send. Every honest disk and message is then as in a run in which the header was never sent, and there the signer is honest. The witness has not voted for the header |
| It sends more headers than a node holds | **No fix exists in bounded memory.** A proof needs both signatures, which no node can recompute. The signer sends more mutually consistent headers than all honest nodes can store, and then one that conflicts with a dropped one. The nodes could ban it for the flood, but would have no proof of two conflicting proposals. A flood displaces no header that another sender relayed |
| All nodes have pruned the committed block | **Fixable until the block expires, and not built.** The witness keeps its header, `audit` of its directory with an archive yields the proof, and `evidence --submit` bans the signer. To do that unattended, a segment's index would have to keep every signed header. `prune` cannot save them, since it must work on a full disk |

**Tests.** Three expected failures in `LateEvidenceScenarioTest`: `onlyWitnessThatCrashesBeforeItsSyncConvictsTheLeader`, `twoUncommittedHeadersConvictASignerThatOverflowsTheQueueBetweenThem` and
`headerThatConflictsWithABlockThatAllNodesHavePrunedConvictsTheLeader`.
