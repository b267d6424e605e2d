# `bin/create-cache` printed a stack trace

**Found by** an independent tester (a model), while installing a release.

**Cause.** The training run deleted its directory before the gateway's shutdown hook read the free space there.

**Fix.** The script deletes the directory after the JVM has exited, as it already did for the nodes.

**Test.** `ReleaseIT` runs the gateway's training.
