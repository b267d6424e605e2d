# Nodes deleted entries under a signed legal hold

An independent tester (a model) found it on real processes.

- **Symptom:** A hold came in a proposal that also added a member. While that was pending, 828 of 3,134 held entries were deleted. From the
  code, `expire` also obeyed a shorter retention that was only signed, and missed a hold that its archive and genesis directory lacked.
- **Cause:** The nodes read only the active configuration, and `expire` only the newest one that it had.
- **Fix:** `BindingPolicies` takes every configuration from the active epoch to the newest signed one, and a deletion must satisfy all.
  Nodes withhold their signatures, so no ledger rule changes, and it works once `n - q + 1` nodes are upgraded. `expire` also reads the end
  of each shard in the archive and the member's nodes.
- **Test:** Three cases of pending and unlogged successors in `RangeExpiryTest`, and three in `RetentionPolicyIT`.
- **Cost:** `expire` verifies the newest segment of each shard, from the node if that is at hand. A released hold counts for it only after
  the next `archive`.
- **Limit:** A certificate that a quorum signed before it knew the hold can still be logged. `expire` on a machine with neither the nodes
  nor a newer archive or `configurations.json` cannot know of a hold. Requiring a recent archive was rejected, since the archive of a closed
  cluster never is.
