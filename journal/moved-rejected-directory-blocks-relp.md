# Moving `rejected/` blocked a RELP sender

**Found by.** An independent tester (a model). 10 of 100 messages were saved, while `check` passed.

**Cause.** The directory was created only at the start, and an error in it ended the session at the same message each time.

**Fix.** `Quarantine` creates it for each record. After any error of its own, the notice is appended with `kept` false.

**Test.** `QuarantineTest.createsARemovedDirectoryAndDoesNotThrowIfItCannot`.

**Cost.** None measured.
