# A member's 1,000 producers waited seconds in an idle shard

**Found by** an independent tester (a model). At 1,000 short entries a second and blocks 62 ms apart, the median append took 2.3 to 2.7 s, and the
producers kept leaving their home node.

**Cause.** `BundlePool` took at most 16 producers of a member into a block, even an otherwise empty one. A turn took 63 blocks.

**Fix.** Each member keeps its 16, and a block has 128 more for the producers that have waited longest, of any member. A turn of 1,000 takes 7 blocks.
No rule of the ledger changed, and followers still excuse a member's wait once a block has 16 of its producers, so releases can be mixed.

**Test.** `ComplaintScenarioTest.memberWithAThousandProducersEndsNoTerm` now limits the p99 to 1 s. In one run of the tester's case, the median append took 51 ms and the slowest 138 ms.

**Cost.** Up to 128 more signature checks per block, on top of 720 with 45 members. Members whose producers are all busy share the 128, so
several of them with 1,000 producers each still wait seconds.
