# `check` missed files that the service cannot read

**Found by** an independent tester (a model). It passed with a `configurations.json` that was private to root.

**Cause.** It listed only genesis, keys and certificates.

**Fix.** It also covers `configurations.json`, the settings, the client's state and everything in the data directory.

**Test.** `MemberCommandsTest.checkNamesEachFileThatTheServiceCannotRead`.
