# `status` called a moved node down

**Found by** an independent tester (a model). This happened in a client's first command after the move.

**Cause.** Each node was asked once, under the configuration from before the answers.

**Fix.** The query repeats if a node is missing and the epoch has advanced.

**Test.** `StatusQueryTest.firstQueryAfterAMoveFindsTheNode`.
