# A failed TLS handshake lost messages with no gap entry

**Found by.** An independent tester (a model). A delay of 12 s after a TLS 1.3 sender had connected lost 100 of 100 messages.

**Cause.** The sender's handshake ends before the gateway's. The gateway took each timeout or reset for a probe, and gave an untrusted sender no gap
entry.

**Fix.** Each handshake that fails after the ClientHello opens a period until the next message from its address. An end without `close_notify` counts
as broken before the first message too.

**Test.** `SyslogGapsIT.coversWhatASenderWritesAfterAHandshakeThatOnlyItHasCompleted`.

**Cost.** An unauthenticated host, including a health check that starts TLS, can cause a gap entry per cause every 15 minutes, and one for each later
connection of a sender on its address. TCP probes cause none.
