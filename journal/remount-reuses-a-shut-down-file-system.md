# A power loss test failed now and then with I/O errors

**Found by** the CI, in `ShipperRecipesIT.rsyslogKeepsItsQueueThroughAPowerLoss`.

**Cause.** Other tests create private mount namespaces, which copy every current mount. Such a copy kept the shut-down file system and its loop device alive,
so mounting the same image returned that file system without replaying its journal. `unshare --mount sleep 8` before the shutdown reproduces it.

**Fix.** `DiskImage.remount` mounts a copy of an image that is still attached. That test is unchanged.

**Test.** `DiskImageIT`, in which a bind mount keeps the file system.
