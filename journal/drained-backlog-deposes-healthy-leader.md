# A drained backlog deposes a healthy leader

- **Found by:** A simulator campaign of 20,000 seeds from 940000000. Only seed 940010062 failed, and none violated P1 to P8.
  The campaign before it, of 100,000 seeds from 910000000 on an earlier build, also violated none of P1 to P8, and replaced two healthy leaders (910066314, 910094334), which now stay.
- **Symptom:** `bin/testkit simulate --seed 940010062 --count 1 --trace` violates `STABLE_LEADER`. Leader 0 of four members, healthy since 4,956 ms, loses term 9 for `CENSORSHIP` at 11,516 ms.
  Term 10 has a checkpoint 150 ms later.
- **Cause:** `ThrottleDetector` takes the burst that drains an outage's backlog for the throughput that the leader must sustain. Temporary logging showed these values at node 2, in weight per millisecond:

  | Time in ms | Event |
  |---|---|
  | Until 6,000 | Faults and term changes have kept almost all entries out of the log. Three nodes have escalated, so they stream for 10 s |
  | 6,100 to 6,600 | The new leader logs the backlog, at up to 2,670 |
  | 8,000 | The mean of 2 s peaks at 897, so the expected rate is 717 |
  | From 8,300 | The mean is about 330, as the burst has left the window. Nothing is overloaded |
  | 8,850 | The fall counts as unexplained while three nodes escalate, which is more than `f + 1`. The detection ends by 9,300, when fewer do |
  | 9,500 | Three nodes escalate again, and the detection restarts |
  | 11,500 | That has lasted 2 s. Nodes 0 and 2 suspect because of `isLeaderThrottling`; neither has an expired inclusion timer |

  A stream escalates any bundle that no block has carried after about 50 ms and 4 hops. On this network, with 2% loss, that also happens under a healthy leader, so the count of senders does not show starvation.
- **A second suspicion, not fully traced:** Node 3 suspects from 8,200 ms through `isLeaderPersistentlySlow`, without an expired timer or a detected throttling. It forwards for a producer of member 1,
  and `Forwarder.getServedMillis` counts only bundles of the node's own member, so `Escalator.isStarvationPersistent` is the probable source.
- **Fix:** A lower throughput is throttling only while demand is unmet. A node suspects for it if a bundle of its own is a turnaround late, or if more than `f + 1` nodes suspect the term.
  And only streams of a node's own member count as ignored, since only that member's bundles count as served.
- **Test:** `CampaignTest.drainedBacklogDeposesNoLeader`, which failed before. The rule for another member's streams has no test of its own.
- **Rejected:** The commit "Draft: leave a new term's backlog out of the expected throughput" keeps a term's first 3 s out of the peak. That passes the seed, but any other fall in load after escalations could still depose a leader.
- **Cost:** Nodes without a backlog suspect one hop later. A leader that throttles at most `f + 1` members is left to the inclusion timers.
