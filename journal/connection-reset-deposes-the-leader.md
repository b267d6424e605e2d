# One connection reset deposed a running leader

- **Found by:** An independent tester (a model).
- **Symptom:** `ss --kill` reset the leader's TCP connections once, as a firewall does that loses its state. The leader lost its term and got a strike.
- **Cause:** Followers took a closed control connection as proof that the leader's process had ended, and suspected it at once.
- **Fix:** After a close, `Peer` dials the peer's address, and reports a disconnection only if that fails at the TCP level. It dials twice, because
  the listening socket of an ending process can accept one more connection. Ignoring closes altogether was the simpler option, but a killed leader would then cost the silence timeout.
- **Test:** `MeshTest.reportsADisconnectionOnlyIfThePeerRefusesConnections`. The tester's script ends no term any more.
- **Cost:** A killed leader is noticed one round trip later. Behind a TCP proxy that accepts for a dead process, it is noticed by its silence.
