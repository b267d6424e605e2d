# `handover` never found a moved node

An independent tester (a model) found it on real processes.

- **Symptom:** With a credential on another machine, `handover` exited with 3 at every attempt after its member had moved.
- **Cause:** A request for one member dialed only the old address, so no node could send the new configuration. `read --node` and
  `evidence --node` use the same code.
- **Fix:** After a failed dial, the client asks the other nodes for their status, and so learns the chain.
- **Test:** `StatusQueryTest.requestForOneMemberFindsItsMovedNode`.
- **Cost:** None.
