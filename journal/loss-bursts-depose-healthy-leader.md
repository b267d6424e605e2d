# Two seconds of loss deposed a healthy leader

**Found by** an independent tester (a model), and on 45 machines. For 2 s the leader lost 15% more of its packets, with 40 ms more delay. Twelve such
bursts ended five terms of four members, appends waited 5 s, and the shard stayed throttled for 2 to 3 s after each.

## Trace

The simulator's resource model now drops packets of single senders. A temporary build printed the leader's rounds, with four members at 6,000 entries a second:

| ms into the burst | Sent, kB/s | Loss, of packets | Pacing rate | Event |
|---|---|---|---|---|
| 50 | 20,486 | 1.6% of 1,280 | None | |
| 250 | 12,707 | 15% of 1,702 | 13,370 | Parity is still sized for 2%, so blocks stall |
| 550 | 3,653 | 12% of 103 | 4,312 | The rate follows the stalled deliveries down. By 750 ms all three circuit breakers have tripped |
| 1,250 | 4,301 | No datagram | 3,450 | TCP delivers no block for a second |
| 3,250 | | 2% | 33,466 | The backlog begins to drain |

So there were three causes: parity ignored loss above 12%, the breaker moved that loss to TCP, and the controller took it for congestion. Its verdict
`EXTERNAL` needs four rounds, and restores only what was delivered, which is less than the load. No timer was at fault, and none has changed.

## Fix

- `RandomLossDetector` tests each first decrease, unless the peers are saturated. If the packets sent below the earlier deliveries still show significant loss, up to 35%, the controller
  returns to its state before the decrease. That loss and its delay are then no congestion, until they rise or 32 rounds have passed.
- New loss at about the rate that the paths have carried counts as saturation only after that test, which takes up to six rounds. Saturation moves whole blocks and forwards to TCP.
- `UplinkLossEstimator` sizes parity by the median path's recent loss. The breaker tolerates 25%. Both keep the old rules on a saturated link.
- Under random loss the leader cuts chunks that a batch's 32 parity packets can repair.

## What each step gained

The slowest append of a burst, in the simulator. The steps were added in turn.

| Step | 4 members | 16 members | 45 members |
|---|---|---|---|
| None | 1.7 to 6.8 s; 8 handovers in 18 bursts | 2.3 to 7.5 s; 5 terms ended in 8 | Not run |
| Parity and the breaker follow heavy loss | 0.6 to 2.6 s; 4 in 8 | 1.5 to 2.1 s; 6 in 6 | Not run |
| The rate returns | 0.3 to 1.8 s; 4 in 24 | 0.5 to 1.1 s; none in 8 | Not run |
| Repairable chunks | 0.3 to 1.8 s; 1 in 24 | Not run | 1.3 to 4.4 s; 4 in 8 |
| Parity by the median path, and a wider tolerance for the loss | 0.4 to 4.5 s; 3 in 24 | 0.5 to 0.9 s; none in 8 | 0.8 to 1.2 s; none in 8 |
| The test pools its rounds, and delays saturation | 0.4 to 1.6 s; 1 in 40 | 0.3 to 0.5 s; none in 8 | 0.9 to 1.0 s; none in 4 |

| Rejected | Why |
|---|---|
| A faster estimate on each path | With 45 members a path carries 300 packets a second, and a quarter of the paths still had the old parity after 1 s |
| Two decreases before the rate returns | No false verdict in 40 saturated cases, against 7, but 7 handovers in 29 bursts, against none |
| More parity on saturated links too | Shallow queues dropped 40% more packets, and two tests of `SaturationSweepTest` failed |
| Delaying saturation at any send rate, or up to twice the deliveries | The onset of an overload of 25 members on 25 Mbit/s raised the light members' p99 from about 0.6 s to over 1 s, in three and in one of three seeds. The limit of 1.25 times was chosen on those same seeds |
| Never delaying saturation | 5 handovers in 24 bursts of four members, against none |
| A breaker at 35% | `DatagramPathTest.fallsBackToTcpUnderCongestion` requires TCP at 30%, although TCP is slower there |

**Tests.** `LossBurstScenarioTest`, whose four cases failed before; `CongestionControllerTest`, `UplinkLossEstimatorTest` and `LossEstimatorTest`.

**Cost.** A bottleneck sometimes passes the test, and is then flooded for one more round or until its loss rises. With the final rules, the light members' p99 of that case
of 25 members is 630 to 783 ms, against 531 to 662. Before the last two rules, 34 of 40 seeds of four members on shallow queues met every criterion, against 38,
and 34 of 40 sampled saturated cases, against 35; neither was repeated.

**On real nodes,** four of them on four cores, one run each, also before the last rules: twelve bursts ended no term and the slowest append took 0.88 s, and the shard
recovered within 1 s of each of four bursts. With the final rules, while a simulator test shared those cores, twelve bursts caused no deposal, but one handover,
a wait of 2.25 s and 1,102 failed appends. That was not traced. 45 real nodes have not run.
