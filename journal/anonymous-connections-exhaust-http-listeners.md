# A host without a token crashed or blocked the gateway

**Found by.** Two independent testers (models). A review of the causes (a model) added the node's monitoring port.

**How it showed.** About 7,000 unfinished headers of 4,000 empty fields ended the gateway with `OutOfMemoryError`. About 600 connections that
pipelined such requests, and read no response, filled its heap. 16,384 connections that sent one byte a minute kept out every caller and `/health`.

**Cause.** Netty limits a header's bytes, but an empty field takes 40 times its bytes as objects, and the memory budget counted only authorized requests. At
`http.max_connections` the listener refused the new connection, and any byte restarted the idle timeout. The node's `HttpServer` had 64 connections
and read headers on its 8 threads, so 8 slow callers blocked it.

**Fix.** What an anonymous connection can hold is now small and fixed: one request, 100 fields, and a read buffer of 16 KiB. `ConnectionSlots` evicts an anonymous
connection for a new one, from the new one's host if that holds half of them. Only decoded messages restart the idle timeout. The node serves its
monitoring port with Netty and the same slots.

| Rejected, without building it | Why |
|---|---|
| A shared budget of header bytes, with eviction | A closed channel is freed by a later task of its event loop, so one poll over thousands of ready sockets would overrun the budget |
| A low limit on anonymous connections | Callers that open their pools at once, or repeat their TLS handshakes after a restart, would evict each other |
| 100 fields for all | A lookup has one field for each key, and could have several hundred |

**Tests.** The three cases of `GatewayConnectionsIT` on anonymous connections and field counts, and `MonitoringServerTest`, each failed before the fix. `ConnectionSlotsTest` covers
the choice of the evicted connection. With 16,000 connections of the first case, the gateway had 446 MiB resident and took appends.

**Cost.** A health check, or a 401 on a new connection, ends its connection, and so does every response of a node's monitoring port. A header with over 100 fields before its
`Authorization` gets 400. A large upload takes four times as many reads.
