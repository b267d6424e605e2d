# Forged runs delayed another member's producer

- **Found by** a model that read `BundlePool` while fixing [another bug](bundle-at-the-entry-limit-deposes-leaders.md).
- **Symptom.** With 16 members, five liars and a block every 200 ms, an honest producer waited up to 1,036 ms in the simulator.
- **Cause.** The leader took a producer's longest run, and verified it only while assembling the block. Each liar so cost the producer one block before it was muted, and again 5 s later.
- **Fix.** The leader verifies a bundle on arrival if it comes from another member than its producer's. A member's own bundles are still verified off the event loop, since they can delay only that member.
- **Test.** `ForgedRunScenarioTest`.
- **Cost.** One signature check on the leader's event loop per bundle of a client that has failed over or hedged.
