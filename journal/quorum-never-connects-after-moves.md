# A node that missed two moves never connected

**Found by** an independent tester (a model). Three running nodes of four gave no receipt in 45 s.

**Cause.** Only the lower member dialed, at the old addresses.

**Fix.** The higher side dials too after 3 s without a live connection. Datagrams follow the address once the node learns it. The cost is one attempt every 3 s to each lower node that is down.

**Test.** `MeshTest.movedNodeReachesLowerMemberThatKnowsOnlyItsOldAddress`.
