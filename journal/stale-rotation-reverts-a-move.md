# A rotation from a stale chain reverted a move

**Found by** an independent tester (a model), as a lead.

**Symptom.** `member rotate` runs offline, so its `configurations.json` can be old. The proposal with its descriptor then moved the member's nodes back to their
former addresses. After an admin key rotation, it also restored the retired key.

**Cause.** The descriptor repeats every field of the member, and `propose` took them all.

**Fix.** `propose` has the newest chain, or its proposal is invalid. It keeps the addresses unless the descriptor replaces the member, and refuses a retired admin key.

**Tests.** `MemberCommandsTest.rotationFromAStaleChainKeepsAMovedAddress` and `rotationFromAStaleChainRestoresNoRetiredAdminKey`.

**Cost.** An edited descriptor no longer moves a node; `--move` does.
