# A node that returned after two replacements rejected the quorum that needed it

**Found by** an independent tester (a model). The last member that the node knew was down, so the shard stayed stopped.

**Cause.** TLS rejected an unknown member before it could present the signed configurations that name it.

**Fix.** A rejected node opens a connection that carries only configurations. A certificate with a node's subject passes TLS, and is rejected at the hello for any other purpose. Each configuration must be the next and have a quorum's signatures. These connections count as handshakes, share 8 MiB and end after 15 s.

**Cost.** An unauthenticated host can learn a node's epoch, and have one configuration per connection checked. The previous release counts such a connection as a malformed message. The tester's case took 3.2 s without a receipt.

**Tests.** `MeshTest.outdatedNodeLearnsANewMemberThatDialsIt` and `unknownNodeWithoutAQuorumsSignaturesIsRejected`.
