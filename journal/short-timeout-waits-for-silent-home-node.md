# A short HTTP timeout tied the spool to a silent home node

**Found by.** An independent tester (a model).

**How it showed.** With `http.timeout_seconds = 1` and a paused home node, no batch was saved although a quorum ran.

**Cause.** The spools' queries had the HTTP timeout, and expired before they asked a third node.

**Fix.** The spools have their own client, with the default timeout.

**Test.** `GatewayStoreIT.passesOverASilentHomeNodeWithAShortHttpTimeout`.

**Cost.** None measured.
