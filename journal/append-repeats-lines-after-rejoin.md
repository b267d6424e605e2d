# An interrupted append repeated its lines after its organization rejoined

**Found by.** An independent tester (a model), in the fix of [a successor's copy of a sealed entry](copied-ciphertext-opens-as-other-member.md).

**How it showed.** `append --receipts -` was killed after 20 saved lines. The organization rejoined as a new member, issued the same client number and ran the command again. It exited with 0, and the 20 lines were in the log twice.

**Cause.** An imported sealing session took the current author, so it sealed the same lines to other bytes. The conflict with the saved ones looked like another client's entries, and the lines got new numbers.

**Fix.** An exported session names its author, and another author cannot import it, so `append` exits with 2 and `Sealer.resumeSession` throws. Sessions of earlier releases have no author, and are unchanged.
Sealing for the earlier author was rejected: the lines that were not saved yet would then not open.

**Test.** `SealingTest.exportedSessionResumesOnlyForItsAuthor`.

**Cost.** Such an append cannot be continued. Its user must submit the unsaved lines alone.
