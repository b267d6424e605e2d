# A dry run of `expire` did not say what `--delete` would do

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a killed `expire --delete`, the dry run said that the entries "were expired" while their files remained. It also announced deletions that another member's use of the archive prevents.

**Cause.** It looked only at the expiry records.

**Fix.** It lists the same files and members as the deletion.

**Tests.** `RetentionIT.aDryRunNamesTheFilesThatAnInterruptedExpiryLeft` and `aDryRunNamesTheMembersThatPreventTheDeletion`.
