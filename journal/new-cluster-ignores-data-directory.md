# `--new-cluster` ignored `data_directory`

**Found by** an independent tester (a model). Every node stayed in recovery.

**Cause.** It initialized the default directory.

**Fix.** It reads the directory from the `node.toml` that it wrote. So does `cluster`.

**Test.** `MemberCommandsTest.newClusterInitializesTheConfiguredDataDirectory`.
