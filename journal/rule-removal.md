# Which test needs which rule

Release 0.2.0 had four pacing rules that could be removed together without failing a test. To find such rules, each one below was removed alone, and the unit tests of
`congestion`, `progress` and `pacemaker` ran. Five removals failed no unit test at first: the rising floor, the wait for a processor, the clock drift, the closed connection
and the measurement after a stall. Each got a test. A unit test shows that a rule is present, not that a shard needs it; [congestion-control.md](congestion-control.md) has those figures.

| Class | Rule | Fails without it |
|---|---|---|
| `CongestionController` | Random loss needs three standard deviations | `CongestionControllerTest.jitterAndRandomLossSetNoLimit` |
| `CongestionController` | Loss is congestion | `CongestionControllerTest.knownBottleneckHasALossThresholdNearTheRandomLoss` and 1 more |
| `CongestionController` | A node that sends little ignores congestion | `CongestionControllerTest.nodeThatSendsLittleIgnoresCongestion` |
| `CongestionController` | The rate stays above 32 packets per round trip | `CongestionControllerTest.rateNeverFallsBelow32PacketsPerRoundTrip` |
| `CongestionController` | That floor rises when the round trip shortens | `CongestionControllerTest.leastRateRisesWhenTheRoundTripShortens` |
| `CongestionController` | A long queue is drained | `CongestionControllerTest.firstCapacityIsTheRateAtWhichABurstDrained` and 1 more |
| `CongestionController` | The rate returns after the queue has drained | `CongestionControllerTest.longQueueIsDrainedBeforeTheRateReturns` and 1 more |
| `CongestionController` | One round lowers a known capacity by at most a fifth | `CongestionControllerTest.congestionWhileLittleIsSentIsNoSaturation` and 2 more |
| `CongestionController` | The first capacity is at least a burst's rate | `CongestionControllerTest.firstCapacityExceedsNoRateThatWasDelivered` and 1 more |
| `CongestionController` | That rate counts only up to earlier deliveries | `CongestionControllerTest.firstCapacityExceedsNoRateThatWasDelivered` and 4 more |
| `CongestionController` | External congestion restores the first capacity | `CongestionControllerTest.queueThatIgnoresTheDecreaseRestoresTheFirstCapacity` |
| `CongestionController` | External congestion ends the saturation | `CongestionControllerTest.queueThatIgnoresTheDecreaseRestoresTheFirstCapacity` |
| `CongestionController` | A known bottleneck lowers the queue threshold | `CongestionControllerTest.growingQueueShortensTheStep` and 2 more |
| `CongestionController` | It lowers the loss threshold | `CongestionControllerTest.knownBottleneckHasALossThresholdNearTheRandomLoss` |
| `CongestionController` | Saturated peers count as a bottleneck | `CongestionControllerTest.saturatedPeersLowerTheQueueThreshold` |
| `CongestionController` | Saturated peers prolong the known capacity | `CongestionControllerTest.capacityStaysKnownLongerWhilePeersAreSaturated` |
| `CongestionController` | Steps are large after one congestion | `CongestionControllerTest.higherDeliveriesRaiseTheKnownCapacity` and 1 more |
| `CongestionController` | Steps are small after two | `CongestionControllerTest.stepsAreLargeAfterOneCongestionAndSmallAfterTwo` |
| `CongestionController` | Steps grow | `CongestionControllerTest.higherDeliveriesRaiseTheKnownCapacity` and 2 more |
| `CongestionController` | A growing queue shortens the step | `CongestionControllerTest.growingQueueShortensTheStep` |
| `CongestionController` | An unused rate does not grow | `CongestionControllerTest.capacityStaysKnownLongerWhilePeersAreSaturated` and 2 more |
| `CongestionController` | Only delivered bytes test a rate | `CongestionControllerTest.rateStaysNearTheDeliveriesWhileBytesWaitInSockets` |
| `CongestionController` | Deliveries raise the capacity | `CongestionControllerTest.firstCapacityExceedsNoRateThatWasDelivered` and 2 more |
| `CongestionController` | Saturation outlasts an idle round | `CongestionControllerTest.saturationOutlastsOneIdleRound` |
| `CongestionController` | But not one with congestion | `CongestionControllerTest.congestionWhileLittleIsSentIsNoSaturation` |
| `CongestionSignal` | A deep queue may drain slowly | `CongestionSignalTest.deepQueueThatDrainsSlowlyStaysCongestion` |
| `CongestionSignal` | Unresponsive congestion raises the threshold | `CongestionSignalTest.constantValueRaisesTheThresholdUntilItIsGone` and 1 more |
| `CongestionSignal` | The threshold stays above a long external delay | `CongestionSignalTest.longExternalDelayStaysBelowTheThreshold` |
| `CongestionSignal` | The threshold falls gradually | `CongestionSignalTest.constantValueRaisesTheThresholdUntilItIsGone` |
| `DeliveryWindow` | The maximum is kept for a second period | `DeliveryWindowTest.maximumIsKeptForOneToTwoPeriods` and 1 more |
| `DeliveryWindow` | The window is bounded | `DeliveryWindowTest.windowIsBounded` |
| `BlockWindow` | A queue shrinks the window | `BlockWindowTest.queueShrinksTheWindowToTheTargetTime` |
| `BlockWindow` | Without a queue the window is larger | `BlockWindowTest.unqueuedWindowHoldsThreeTimesTheBlockTimeAndATick` |
| `BlockWindow` | Loaded blocks do not raise the base time | `BlockWindowTest.blockFromBeforeADecreaseShowsNoExcess` and 2 more |
| `BlockWindow` | Unloaded blocks do | `BlockWindowTest.slowerBlocksWithoutLoadRaiseTheBaseTime` |
| `BlockWindow` | A narrow link starts with a small window | `BlockWindowTest.narrowLinkStartsWithOneTickOfItsRate` |
| `BlockWindow` | The period includes the transmission time | `BlockWindowTest.transmissionTimeLengthensThePeriodAndIsNoExcess` |
| `BlockWindow` | Blocks from before a decrease show no delay | `BlockWindowTest.blockFromBeforeADecreaseShowsNoExcess` |
| `NetworkEstimator` | A queue on few paths needs late blocks | `PathSamplingTest.queueOnFewPathsCountsOnlyAsFarAsBlocksAreLate` |
| `NetworkEstimator` | With late blocks it counts | `PathSamplingTest.queueOnFewPathsCountsOnlyAsFarAsBlocksAreLate` and 1 more |
| `NetworkEstimator` | A late round needs half of the reports | `PathSamplingTest.lateRoundEndsWithHalfOfTheReports` |
| `NetworkEstimator` | The wait for a processor is no queue | `PathSamplingTest.waitForTheProcessorIsNoQueue` |
| `NetworkEstimator` | A peer's rate counts a quarter more | `PathSamplingTest.thirdBadPathSetsTheFigures` and 1 more |
| `PeerPath` | One late heartbeat is no queue | `PathSamplingTest.oneDelayedHeartbeatIsNoQueue` |
| `PeerPath` | The least delay follows clock drift | `PathSamplingTest.leastDelayFollowsTheDriftOfTheClocks` |
| `ProgressTracker` | A claim counts up to the proven height | `ProgressTrackerTest.voteIsCreditedOnlyUpToTheProvenHeight` |
| `ProgressTracker` | The lag allows for a repair | `ProgressTrackerTest.stateFollowsTheLagBeyondTheMeasuredDelay` |
| `ProgressTracker` | A restart forgets the heights | `ProgressTrackerTest.peerOfAStalledShardStaysCurrentUntilItRestarts` |
| `ProgressTracker` | A closed connection is unreachable at once | `ProgressTrackerTest.closedConnectionIsUnreachableUntilTheNextMessage` |
| `ProgressTracker` | After a stall, only voters are measured | `ProgressTrackerTest.peerThatHasNotVotedSinceAStallIsNotMeasured` |
| `TimeoutFunction` | Wasted time lowers the slack | `TimeoutFunctionTest.timeoutFollowsTheMeasurementsAndTheFailedRun` |
| `TimeoutFunction` | The slack doubles after `f + 1` terms | `TimeoutFunctionTest.timeoutFollowsTheMeasurementsAndTheFailedRun` |
| `TimeoutFunction` | Timeouts include hops | `TimeoutFunctionTest.timeoutFollowsTheMeasurementsAndTheFailedRun` |
| `TimeoutFunction` | Timeouts include the transfer time | `TimeoutFunctionTest.timeoutFollowsTheMeasurementsAndTheFailedRun` |
| `Pacemaker` | A deposed term counts as failed | `PacemakerTest.failedTermsShortenTheTimeoutUntilMoreThanFHaveFailed` |
| `Pacemaker` | A timely handover does not | `PacemakerTest.handoverCountsAsAFailureOnlyAfterAStall` |
| `Pacemaker` | A handover after a stall does | `PacemakerTest.handoverCountsAsAFailureOnlyAfterAStall` |
| `Pacemaker` | A lasting term ends the run | `PacemakerTest.onlyATermThatLastsRestoresTheTimeout` |
| `Pacemaker` | A convicted candidate | `PacemakerTest.convictedLeaderIsSuspectedAtOnce` |
| `Pacemaker` | An invalid block | `PacemakerTest.leaderOfAnInvalidBlockIsSuspectedAtOnce` |
| `Pacemaker` | A silent candidate | `PacemakerTest.silentCandidateIsSuspectedBeforeTheElectionTimeout` |
| `Pacemaker` | A candidate that suspects | `PacemakerTest.candidateThatSuspectsItsOwnTermIsSuspectedAtOnce` |
| `Pacemaker` | A restarted leader | `PacemakerTest.restartedLeaderIsSuspectedAtItsNextHeartbeat` |
| `Pacemaker` | A closed connection | `PacemakerTest.closedConnectionOfTheLeaderNeedsNoTimeout` |
| `Pacemaker` | A busy leader gets less silence | `PacemakerTest.silentLeaderOfABusyShardGetsOnlyTheTimeOfAPause` |
| `Pacemaker` | An idle leader gets more | `PacemakerTest.ownIsolationIsNoCause` |
| `Pacemaker` | A majority and an unreachable leader | `PacemakerTest.starvedNodeJoinsAMajorityAgainstAnUnreachableLeader` |
| `Pacemaker` | A backlog lengthens the timeout | `PacemakerTest.narrowLinksLengthenTheTimeoutUnlessTheLeaderIsSilent` |
| `Pacemaker` | An omitted item | `PacemakerTest.leaderThatOmitsARecordIsSuspectedAlthoughItsBlocksCommit` |
| `Pacemaker` | Isolation restarts the timeout | `PacemakerTest.ownIsolationIsNoCause` |
| `Pacemaker` | Suspicions are repeated | `PacemakerTest.lostSuspicionIsRepeatedAfterTwoRetransmissionTimes` |
| `HandoverPolicy` | A failing disk | `HandoverPolicyTest.diskThatStallsForLongerThanAPauseEndsTheTerm` |
| `HandoverPolicy` | A constant delay | `HandoverPolicyTest.slowLinkEndsTheTerm` |
| `HandoverPolicy` | A lasting degradation | `HandoverPolicyTest.leaderWhoseBlocksCommitHandsOverIfMostPeersCannotReachIt` |
| `HandoverPolicy` | Backoff | `HandoverPolicyTest.recentHandoverExcusesASlowLinkButNoStalledDisk` |
| `HandoverPolicy` | A partly cut off leader | `HandoverPolicyTest.leaderWhoseBlocksCommitHandsOverIfMostPeersCannotReachIt` |
| `HandoverPolicy` | Own delay is capped like the peers' | `HandoverPolicyTest.diskStallOfEveryNodeIsNoCauseHoweverLongItLasts` |
| `HandoverPolicy` | No central handover on saturated links | `HandoverPolicyTest.handoverWaitsWhileOtherLinksAreSaturated` |
| `HandoverPolicy` | Nor while votes lag | `HandoverPolicyTest.handoverWaitsWhileTheSuccessorOrAnotherPeerClaimsHeightsWithoutVoting` |
| `HandoverPolicy` | Nor to a saturated successor | `HandoverPolicyTest.handoverWaitsWhileTheSuccessorsLinkIsSaturated` |
| `HandoverPolicy` | Nor on saturated processors | `HandoverPolicyTest.handoverWaitsWhileProcessorsAreSaturated` |
| `HandoverPolicy` | One rollback claim a day | `HandoverPolicyTest.rollbackClaimRenewsATermOf15WindowsOnce` |
| `Timeouts` | Links in the transfer time | `TimeoutsTest.narrowLinksGetMoreThanTheTimeToSendThePayloadTwice` |
| `Timeouts` | Disks in the transfer time | `TimeoutsTest.slowDisksGetOneSyncForEachLargestBundle` |
| `Timeouts` | The idle interval doubles | `TimeoutsTest.idleIntervalAndTurnaroundGrowAfterFiveSecondsWithoutEntries` |
| `BlockSchedule` | Stragglers lengthen the interval | `BlockScheduleTest.blocksAreRarerOnlyWhileSeveralPeersLagOnTheLivePath` |
| `BlockSchedule` | So do busy processors | `BlockScheduleTest.onlyFullBlocksWithAFullQueueIgnoreThatWait` |
| `BlockSchedule` | Unless blocks are full | `BlockScheduleTest.onlyFullBlocksWithAFullQueueIgnoreThatWait` |
| `BlockSchedule` | So does a queue | `BlockScheduleTest.queueingBlocksLengthenTheInterval` |
| `BlockSchedule` | Blocks are spread over the window | `BlockScheduleTest.slowBlocksAreSpreadOverTheWindow` |
| `BlockSchedule` | Stragglers get link time | `BlockScheduleTest.nextBlockWaitsUntilNarrowLinksHaveCarriedThePreviousOne` |
| `BlockSchedule` | The window paces blocks | `BlockScheduleTest.halfOfTheWindowDelaysTheNextBlockByHalfOfABlocksTime` |
| `BlockSchedule` | An overdue block closes the window | `BlockScheduleTest.overdueBlockClosesTheWindowOfItsOwnTerm` |

## Deleted rules

| Rule | Replaced by |
|---|---|
| A window keeps its maximum for 6 to 12 periods | One to two periods. Only deliveries expire it, so it outlasts a stall anyway |
| Steps stay small up to a tenth above the last capacity | They grow whenever no queue forms |
| A persistent queue halves the capacity, and heavy loss lowers it | Any congested round lowers it by up to a fifth |
| A leader ignores a delay while over `f` followers have no limit | The median path's queue, and the quorum's as far as blocks are late |

## Not covered

Three removals failed no unit test: a narrow link as a cause in `HandoverPolicy`, and the link time for repairs and the limit on heap in `BlockSchedule`.
The rules of `Uplink`, `mempool`, `dissemination` and `sync` were not removed one by one. [tuned-constants.md](tuned-constants.md) counts the constants.
