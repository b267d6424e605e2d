# One member could make the event loop build 14,000 proofs per checkpoint

**Found by** an independent tester (a model), from the source.

**Cause.** Each connection that waited for a logged bundle got its own proof on the event loop. A member could wait for the same entries on 256 connections, or for many parts of one bundle.

**Fix.** The loop builds one proof per logged bundle, for the producer's newest connection, so its work is bounded by the block. Every other waiter takes the lookup that a resubmitted bundle takes,
off the loop and with the members in turn. A budget per member was rejected: it needs a constant, and slows an honest member with many bundles.

**Test.** `ClientServiceTest.eventLoopBuildsOneProofPerLoggedBundle`.

**Cost.** A second connection of one producer to one node gets its receipts one lookup later.
