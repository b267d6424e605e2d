# RELP acknowledged messages that only the gateway held

**Found by.** The project's own review (a model), which listed it as a limit.

**How it showed.** A sender deletes an acknowledged message, so the loss of the gateway's disk lost every spooled one.

**Cause.** `RelpReceiver` acknowledged after the sync of the spool.

**Fix.** `RelpResponder` sends the responses in order, each after the receipt is stored. A repeated id waits for the receipt of the original. The session is still read meanwhile, so a sender that gives up during an outage frees its connection.

**Test.** `GatewaySourcesIT.acknowledgesARelpMessageOnlyAfterItsReceipt`.

**Cost.** One sender's throughput is at most its window (128 messages in rsyslog) per receipt latency. During an outage its backlog needs room in its own queue.
