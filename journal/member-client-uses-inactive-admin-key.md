# `member client` signed with an admin key that was not active

**Found by** an independent tester (a model). After a repeated `member rotate --admin-key`, a new credential could not append.

**Cause.** It used `admin.key`, as did a plain rotation.

**Fix.** Both use the key that the newest known configuration names. Offline, an outdated `configurations.json` looks like a pending rotation, so the command says when the two keys differ.

**Test.** `MemberCommandsTest.pendingAdminKeyIssuesNothing`.
