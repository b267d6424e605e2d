# `prune` deleted segments that were archived below a mount point

An independent tester (a model) found it on real processes.

- **Symptom:** `archive` and `prune` ran once while the volume was not mounted. Afterwards neither the node nor the volume had 10 of 30
  entries.
- **Cause:** `archive` created a second archive on the machine's own disk, and `prune` could not tell the two apart.
- **Fix:** `prune` requires the location to hold, or to have expired, the last segment that the node's markers place there.
- **Test:** `RetentionPolicyIT.pruningRefusesALocationThatLacksWhatWasPrunedToIt`.
- **Cost:** An archive that has lost that segment blocks pruning until it is copied back.
- **Limit:** The first `prune` of a node has no marker to compare.
