# Open cases of lossy links and catching up

Independent testers (models) found these beside the [loss bursts](loss-bursts-depose-healthy-leader.md). None is fixed. Each has an expected failure, and
the causes below were read from the code unless they say otherwise.

| Case | Test | What is known | Next step |
|---|---|---|---|
| The backlog of a healed partition delays the majority | `RejoinScenarioTest` | The simulator shows it once the minority's producers move to nodes of the majority. The tester traced a node's own bundles waiting behind its guests' on the way to the leader. Under saturation both share one TCP queue | Give guests' forwards the `BULK` class, or bound their window while the node's own bundles wait |
| A wiped node replays the whole log before it votes | `RejoinScenarioTest` | `SnapshotSync.isFarBehind` counts blocks and not bytes | Count bytes too, once a node that has skipped history counts as failed until it has filled the gap |
| A slowdown of 3 s causes refusals | `AdmissionLimitTest` | The client's own figures cannot tell it from the onset of an overload, which `overloadAfterAStallIsLimitedWithinThreePeriods` requires it to limit after 1.5 s. Loss bursts of 15% no longer cause such a slowdown | Let the node report that the shard is below its recent throughput, as it reports its warm-up |
| Loss above 25% stalls a leader | `LossBurstScenarioTest` | The circuit breaker moves the path to TCP, and above 35% neither parity nor the rate follows. A batch has at most 32 parity packets, which receivers enforce | Such a leader should hand over at once |
| A new leader whose delay rises by 60 ms is deposed | `SaturationSweepTest` | `DelayStepDetector` needs a step of 100 ms, and `RandomLossDetector` needs loss. A shorter step takes four rounds of decreases to count as external, and the rate then returns only to the deliveries | Undo the decreases when the delay is level after the first one |
| A quorum that needs five narrow links misses P8 | `BareQuorumScenarioTest` | The request window again opens only on an idle downlink ([the trace](restarts-under-load.md)). `leaderWhoseLinkAloneLimitsAFastShardIsReplaced`, for which that change was reverted, passes beside the fix of loss bursts; why it failed is still untraced | Let a snapshot cancel the replies that are under way |

`narrowFollowersThatNoQuorumNeedsKeepTheirP99` was briefly taken for fixed, but it had only begun to fail first on its throughput. Of its 32 seeds, 21 pass now and 18 in release 0.5.0. It stays an expected failure, and now runs all seeds.

The random campaign has no resource model, so it draws no such bursts. The fault schedules cannot add loss to single members yet.

## Lasting loss of 10%

An independent tester (a model) ran four members at 1.2 MB/s with 10% loss on all links. In three runs 27 to 44% of the appends were refused, against 70% in one run of release 0.5.0, and no term ended.
The cause was read and not traced: `RandomLossDetector` needs about 180 packets within six rounds at the lowered rate, and a failed test marks the node as saturated, which turns the added parity off.
