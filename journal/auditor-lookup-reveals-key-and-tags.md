# An auditor's lookup gave one member the key and all tags

- **Found by:** an independent tester (a model).
- **Symptom:** A member could link the other members' sealed entries to a patient.
- **Cause:** An auditor gets a home member from its name, and a lookup sent its home member every key that it searched.
- **Fix:** A node's index is asked for a tag only by its own member's client, for that client's own secret. Any other lookup with a tag secret reads the time range and compares tags itself. Sending each tag to its owner is unsafe, because a directory does not prove who owns its secret.
- **Test:** `LookupTest.noIndexIsAskedForAnotherMembersTag`.
- **Cost:** Such a lookup transfers the whole time range, and needs an archive if a part of it is pruned.
