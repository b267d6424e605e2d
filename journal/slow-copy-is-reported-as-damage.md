# A segment that was being copied back was reported as damaged

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **Symptom:** During a copy of 25 s, the node logged "Damaged data", replaced the file from its peers and left the copy in `damaged/`.
- **Cause:** Every failed check of a file counted as damage, also while another program wrote it.
- **Fix:** The node's own segments have an index and no prune marker. A file that differs in that, and was written in the last 30 s, counts as missing, but is neither reported nor replaced.
  A copy that has stopped is damage, as before. A rule without a time was rejected: the node would never replace an abandoned copy.
- **Test:** `DiskFaultTest.reportsAnIncompleteCopyAsDamageOnlyOnceItHasStopped`.
- **Cost:** The repair of an abandoned copy starts at the first retry after those 30 s.
