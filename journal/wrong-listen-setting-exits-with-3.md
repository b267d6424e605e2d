# A wrong listener setting passed `check` and exited with 3

**Found by** an independent tester (a model). The cases were a port in `listen_host`, and an `http_port` equal to the node's port.

**Cause.** Only the bind found them.

**Fix.** Hosts, paths and the two ports are validated, with exit code 2. A host that this machine lacks fails `check`, but stays exit code 3 in the node, since an interface can come up later.

**Test.** `NodeSettingsTest`.
