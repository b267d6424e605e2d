# `audit` failed beside `archive`

An independent tester (a model) found it on real processes.

- **Symptom:** It exited with 2 for a temporary file that was renamed during the listing.
- **Cause:** Three directory walks threw for a file that had gone.
- **Fix:** They skip it. They also skip an unreadable `lost+found`, and a directory named `votes` no longer makes its parent a data directory.
- **Test:** `ArchivingTest.aListingSkipsFilesThatVanish`.
- **Cost:** None.

An independent tester (a model) then tried the fix. It also skipped dangling symbolic links, so an archive with its tail on an unmounted volume passed as a shorter log. Both verifiers and all queries now refuse any dangling link (`VerifierAgreementIT.aDanglingLinkIsNotTakenForADeletedFile`).
