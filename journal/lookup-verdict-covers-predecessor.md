# A verdict covered a replaced member's entries

- **Found by:** an independent tester (a model).
- **Symptom:** With the successor's keys, `lookup --complete` missed 15 entries of the predecessor and said that they "were searched by tag".
- **Cause:** One match under a member number was taken for all entries of that number.
- **Fix:** That of [the copied tag](copied-tag-falsifies-lookup-verdict.md): a match says nothing about other entries.
- **Test:** `LookupTest.matchUnderOneTagSecretDoesNotCoverAnotherOfTheSameMemberNumber`.
- **Cost:** None beyond that fix.
