# 17 of 45 keys could complete a false receipt

**Found by** a review (a model); see [review-of-fast-paths.md](review-of-fast-paths.md).

**Cause.** A node signed a checkpoint with its commit vote, so a block that a later term replaced kept up to 14 honest signatures.

**Fix.** A node signs only a block that it knows to be committed. Signatures that earlier releases sent cannot be recalled. They equal those in real receipts of that time, which must stay valid
(`ReceiptVerifierTest.rejectsAReplacedBlockThatAnEarlierReleaseAnd17StolenKeysSigned`, an expected failure).

**Test.** `CheckpointScenarioTest.lockedBlockThatIsReplacedHasNoHonestCheckpointSignature`. The simulator also checks in every run that no two honest signatures conflict.

## What the added round exposed

The first draft (7ed6795b) gave the progress timer a sixth hop and failed 20 cases. Both guesses at the cause, a committed block without signatures and a stale `Peers.committedHeight`, were wrong.

| Failure | Cause | Change |
|---|---|---|
| Fourteen stalling leaders took 10,040 ms | Each got the round twice: a later checkpoint, then a longer timer | The timer keeps five hops and runs from the commit, where the leader's part ends. A handover's commit does not restart it |
| Liars that outrun narrow nodes and stop voting ended 4 to 9 terms | Their last prepare votes made a quorum of holders, so the clock did not stop. It had stopped before only because these liars leaked the checkpoints that they had assembled among themselves | After a long stall, it stops while any block in flight waits for a straggler |
| A leader that delays everything by 750 ms stayed for over 60 s (42 s before) | Blocks that only waited for signatures counted as late votes, which excuse the leader | Waits that end with a checkpoint get one more hop, and a committed block is not overdue. That leader now stays 17 s |
| A liar's honest successor was deposed, in 1 of 24 seeds before and after | It spaced its blocks by the queueing time that the liar had caused | That time counts only up to the term's age or four hops. 0 of 24; 2 of 141 further seeds still failed, and pass with the later changes to the timers |
| A successor with 60 ms of extra delay was deposed | It took the delay for a queue of the bytes that it had sent before the outage | A short delay in a long, nearly idle round is no first congestion |
| A lost election was repaired too late | A node ignored a status that showed the election it lacked | It asks that peer |
| A bare quorum with a slow node drained its backlog late | A period that included the change of leader replaced the block window's rate | The rate is kept for one more period. Entries over 3 s old: 2 of 24 seeds, against 4 of 18 without this and 3 of 18 before the round |
| That backlog also drained late once the delay ended | The packets that a shorter route overtook counted as lost, so every node lowered its rate | Loss is not sampled for the length of such a step |
| Blocks in flight took 861 ms after relays crashed | The leader counted a substitute that had crashed too | It replaces one that is reported absent |

Three tests relied on a signature that travels with the commit vote. `SignedBlockScenarioTest` and `TimeoutScenarioTest` now drop checkpoint votes to reach the same states, and `RestoredDiskScenarioTest` sees its fork at the first conflicting signature.

**Tried and dropped.** Stopping the clock for any straggler after one retransmission time let liars that pretend to lag excuse their leader. Restoring the capacity after one constant delay broke three tests of the controller.

## Cost

Simulator, 45 members, wide area, 2% loss, a light load, two seeds pooled; p50 / p99 in ms.

| | Before | After |
|---|---|---|
| All vote | 114 / 162 | 139 / 180 |
| 14 are silent | 375 / 632 | 398 / 661 |

A bare quorum that needs a node with a round trip of 800 ms takes 1.7 s per block instead of 0.9 s.

Two known tails got longer in small samples. With narrow followers at 1.5 times the capacity, the light members' p99 exceeded 1 s in 1 of 6 seeds (3.1 s), against none before.
A catch-up under a flood of header requests took 51 s in 1 of 6 seeds, against at most 6 s. Which seeds fail changes with any change of timing.
