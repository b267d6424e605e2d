# The release test failed now and then beside other tests

**Found by.** A developer (a model), in a full test run.

**How it showed.** `ReleaseIT` copied the checkout with tar, which exited with 1: "./testkit: file changed as we read it".

**Cause.** That directory is the working directory of the parallel test JVMs. Which of them changed it was not traced.

**Fix.** The test copies each file itself, so a changed directory does not matter.

**Test.** `ReleaseIT.demoAndExampleRunFromTheArchives`, whose assertions are unchanged.
