# An old descriptor restored a retired signing key

- **Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it with `configuration propose`.
- **Symptom:** `--member M=FILE` with the descriptor from genesis, after a rotation, printed "new signing key" and proposed the retired one. Whoever had stolen that key could vote again, and nodes that had deleted it stopped voting.
  The descriptor of a replaced member brought back both of its keys.
- **Cause:** The check for [stale rotations](stale-rotation-reverts-a-move.md) covered only the admin key, only the same member number, and no replacement.
- **Fix:** `propose` refuses any descriptor with a signing or admin key that an earlier configuration has and the newest one lacks.
- **Test:** `MemberCommandsTest.oldDescriptorRestoresNoRetiredSigningKey`, which failed before.
- **Cost:** A replaced member can return only with new keys, from `member create`.
