# Equivocators that escape their ban (open)

**Found by** the analysis in [late-evidence.md](late-evidence.md). One model argued that no complete fix exists, and another checked each part.

| The signer escapes if | Verdict |
|---|---|
| It is muted, and uses up the budget for a muted peer's headers | [Fixed](muted-equivocator-is-not-banned.md) |
| The only witness crashes before its sync | **No fix exists.** A crash can precede the witness's first write and first send. Every honest disk and message is then as in a run in which the header was never sent, and there the signer is honest. The witness has not voted for the header |
| It sends more headers than a node holds | **No fix exists in bounded memory.** A proof needs both signatures, which no node can recompute. The signer sends more mutually consistent headers than all honest nodes can store, and then one that conflicts with a dropped one. The nodes could ban it for the flood, but would have no proof of two conflicting proposals. A flood displaces no header that another sender relayed |
| All nodes have pruned the committed block | **Fixed until the block expires.** `prune` keeps each segment's signed headers in a file of their own, about 400 bytes per block, and the detector reads those. On a full disk it holds them in memory and writes them after the deletion. A table in the index was rejected: it would miss the segments that earlier releases sealed. If only earlier releases pruned the block, or all disks were replaced since, `audit` of the witness's directory with an archive yields the proof |

**Tests.** Two expected failures in `LateEvidenceScenarioTest`: `onlyWitnessThatCrashesBeforeItsSyncConvictsTheLeader` and `twoUncommittedHeadersConvictASignerThatOverflowsTheQueueBetweenThem`.
The fix has `headerThatConflictsWithABlockThatAllNodesHavePrunedConvictsTheLeader` there, whose simulated disk now keeps pruned headers as the real one does in `ArchivingTest.pruningKeepsTheSignedHeaders`.
