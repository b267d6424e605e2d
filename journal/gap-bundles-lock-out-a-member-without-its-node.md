# Bundles behind a gap locked out a member without its node

**Found by** an independent tester (a model). Four faulty members of 13 filled the queue that all guests of a home node share.

**Cause.** That queue had no reserved share.

**Fix.** Each member may always queue 1 MiB, which is above any bundle of the client library. An equal share of the 24 MiB would be below one such bundle with 45 members. The queue's bound grows by up to 44 MiB.

**Test.** `FullPoolScenarioTest.memberWithoutItsNodeIsAdmittedBesideFullQueues`.
