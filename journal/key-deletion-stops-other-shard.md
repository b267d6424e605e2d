# Deleting an old key as documented stopped another shard

**Found by** an independent tester (a model), in the procedure of [node-misses-own-key-rotation.md](node-misses-own-key-rotation.md).

**Cause.** It tied the deletion to `configurations.json`, which one shard updates while a stopped one still needs the old key.

**Fix.** The procedure also requires that `submit` has succeeded. No code changed, so there is no new test.
