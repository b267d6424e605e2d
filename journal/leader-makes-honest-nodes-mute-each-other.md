# A leader made honest nodes mute each other

- **Found by:** An independent tester (a model).
- **Symptom:** Three connected honest nodes of four gave no receipt for 16 to 26 s.
- **Cause:** The signature on a registered header is not checked again, and a substitute chunk was relayed as received.
  A recipient without the header muted the relay for an invalid signature. Muted peers count as silent, which stopped the timers.
- **Fix:** Every chunk is relayed with the registered signature. The receipt takes 1.4 s on real processes.
- **Test:** `LyingLeaderScenarioTest.substituteChunkIsRelayedWithTheVerifiedSignature`.
- **Cost:** One small allocation per received chunk. Nothing limits how many peers are muted at once.
