# A killed `expire` blocked the other members' `prune`

The manual recorded it as a limit.

- **Symptom:** In a shared archive, every `prune` of the locked segments exited with 3 until an operator deleted the lock.
- **Cause:** The lock protects a member that registers during a deletion, but it blocked all members.
- **Fix:** A file beside the lock names the members that the deletion knew, with the heights that they had expired. It deletes nothing else
  of theirs, so they ignore the lock. Letting the next `expire` release it was rejected: a paused process would then delete a newcomer's
  copy.
- **Test:** `DeletionIT.aKilledExpiryDoesNotBlockAMemberThatItKnew`.
- **Cost:** One more small file for each deletion.
- **Limit:** A member that begins to use the archive after the kill still waits for the operator.
