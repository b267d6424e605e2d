# Unread receipts exhausted a node's heap

**Found by** an independent tester (a model). A client that did not read its receipts ended a node with 64 connections.

**Cause.** Queued responses had a limit per connection, and none in total.

**Fix.** `ResponseBudget` covers every response to clients, including the socket library's buffers. Over 64 MiB, the owner that holds the most loses connections. A fixed share per owner was rejected: a 45th of the budget is less than one page. Receipts go out in messages of at most 1,024 proofs.

**Test.** `SessionLimitsTest.memberWithTheMostUnsentResponsesLosesConnections`.
