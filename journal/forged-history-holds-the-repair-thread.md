# One peer held up a backfill with slow, forged blocks

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A liar sent one self-signed block every 9 s. The gap did not shrink in 60 s, although two honest peers held it.

**Cause.** The fetcher kept a peer while its batches were full, and compared the chain with a checkpoint only at the segment's
end.

**Fix.** `BlockTransfer` takes the blocks up to the next verified checkpoint from one peer, and rolls the import back if that run
fails. `PeerScheduler` gives the next run to the peer that has used the least time, within a budget per segment. A peer that names
a start is charged with a failed transfer from it. Seal requests have their own thread, and a batch is decoded only up to its
target length.

**Rejected.** Rotating peers per batch without checkpoints lets one forger spoil every attempt, with no way to tell who lied.

**Test.** `HistoryServiceTest.slowPeerGetsOnlyItsShareOfTheTime`,
`DiskFaultTest.importContinuesFromItsCheckpointAfterAFalseBlock`. The tester's case filled its gap in 10 s.

**Cost.** One checkpoint is verified and stored per MiB instead of per 3 MiB. Liars can still waste their share of the time.
