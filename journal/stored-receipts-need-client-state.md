# Stored receipts could not be served without the client state

**Found by.** An independent tester (a model).

**How it showed.** With an empty `state_directory` and the cluster down, a request for a receipt of a later epoch closed the connection.

**Cause.** Formatting a receipt needs its epoch's configuration, which only the client kept.

**Fix.** `StoredConfigurations` keeps the chain in the data directory, and saves a new epoch before its first receipt.

**Test.** `GatewayEpochIT.servesAReceiptOfALaterEpochWithoutTheClientStateOrTheCluster`.

**Cost.** Two more files in the data directory.
