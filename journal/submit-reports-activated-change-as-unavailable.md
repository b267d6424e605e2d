# `submit` failed for a change that it had activated

**Found by** an independent tester (a model). The change revoked the credential that submitted it.

**Cause.** That credential can no longer ask for the result.

**Fix.** `submit` refuses such a credential before it sends anything.

**Test.** `MemberCommandsTest.submitRefusesTheCredentialThatTheChangeRevokes`.
