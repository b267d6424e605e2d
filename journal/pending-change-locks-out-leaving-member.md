# A member whose removal was only pending could neither append nor read

**Found by** an independent tester (a model), after the other nodes had restarted with the `configurations.json` of `submit`.

**Cause.** Nodes, clients, `check` and `revocation sign` judged credentials by the newest signed epoch.

**Fix.** Rights end at the activation, and revocations count from the signature. Nodes also accept clients and operators under their active epoch. My first fix stopped there, and the tester's script still failed: the nodes sent the pending epoch to the client, which saved it as active and then rejected its own certificate. Nodes now withhold a removal until it activates.

Other clients with a pending epoch in their file count its voters. That is harmless: the members that stay are a quorum of it, and its `f + 1` answers must include an honest one for the change to be safe at all.

**Cost.** A node that lags behind the activation accepts the removed member's clients until it has caught up, as it always did without the new file.

**Tests.** `MeshTest.clientsOfALeavingMemberCountUntilTheActivationUnlessRevoked` and `MemberCommandsTest.leavingMemberKeepsItsCredentialsAndCanRevokeThem`.
