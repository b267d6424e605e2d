# An idle round collapses the pacing rate

- **Found by:** `FalseMeasurementScenarioTest`, with `PRETEND_SLOW`, after the third round of votes had changed its schedule: 460 entries a second, where it asks for 555.
- **Cause:** The honest node on a link of 10 Mbit/s sent one burst and then almost nothing. The burst's queue still showed in the next sample, so the controller took that round's 1.9 Mbit/s for the capacity.
  The three liars made it the quorum's rate, and it took 6 s to grow again.
- **Fix:** After a decrease, a round that sends less than the least window leaves the capacity as it is. The shard carries 1,164 entries a second.
- **Rejected:** Ending the congestion in such a round. It carried as much, but a sweep case with shared links had a light p99 of 1.2 s.
- **Test:** That scenario, and `CongestionControllerTest.idleRoundAfterADecreaseDoesNotLowerTheCapacity`.
