# A new client kept another member's sealing keys

- **Found by:** an independent tester (a model).
- **Symptom:** `member client` exited with 0 beside an old `sealing/`. After a trial cluster the entries opened for no existing identity; after a replacement, for the removed member.
- **Cause:** The copy skipped every file that existed.
- **Fix:** Before it writes anything, the command compares the directory with the member's. It refuses a different file of the same name, and further recipients unless the tag secret is the member's.
- **Test:** `SealingTest.refusesACopyTargetWithAnotherMembersKeys`.
- **Cost:** None.
